# `verify` exited 0 on a report in which an answer had been replaced by none

## How it showed

A `held` was replaced, whole, by `incomplete`, `running`, `cancelled` or `failed`. Without `--strict` that was "not confirmed", and exit 0.

## Cause

Those statuses have no evidence, and `verify` looked no further.

## Fix

A verdict that is not final exits 3, as "answer missing". An `incomplete` is decided again, with the least budget that `check` can have had: the suite's, or else 0. If that gives an answer, it exits 3 too.
It is not refused, since an older node can add a true `incomplete` to a report under this engine's name. Where the report names another engine, or the verdict is `restored`,
only an answer against the expectation counts. So editing the engine's name hides no violation either.

What is left can't be told apart: if a budget of 0 leaves the question open and no suite gives it another, then `check --budget 0` truly gives that `incomplete`.
It passes nothing. It is "not confirmed", `--strict` exits 3, and so do `check` and `submit` for such a verdict.

## Test

`VerifyCommandTest.aVerdictThatIsReplacedByOneWithoutAnAnswerDoesNotPass` and `aTrueIncompletePassesUnlessTheSuiteHasABudgetThatIsEnough`.
`theBoundsOfAnIncompletePeakAreChecked` forges such a verdict, so its report now names an older engine. Its assertions are as they were.

## Cost

Verifying an `incomplete` takes a check with that budget. A true report that is not final exits 3 where it exited 0, and so does an earlier engine's `incomplete` in which this one finds a violation.

## Review

True reports with `incomplete` verdicts passed: of this engine, with `--budget`, `--skew` and `--only`; of a node, with `--param`; and of 54240ace. Those of 1.0 exited 3 where this engine finds a violation with a budget of 0, as "Cost" says.
On three runs, no question was decided with a budget of 0 and left open with a larger one. The work is bounded by the suite's budget, which `check` had too.
With the older engine's name, `theBoundsOfAnIncompletePeakAreChecked` no longer showed that a false bound of this engine is refused, and is more than a missing answer. It now tries both names.
