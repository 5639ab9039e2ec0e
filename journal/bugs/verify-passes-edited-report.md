# `verify` passed reports that were edited around their evidence

## How it showed

It exited 0 on a false `never_held` beside `"rejected": []`, on a changed `expect`, and on a changed `sealed`.

## Cause

Any object with `rejected` was read as a rejection, and neither of the other keys was compared with anything.

## Fix

A rejection must have a problem and no verdicts. `sealed` is compared with the logs. With `--suite`, the query, skew and `expect` of every verdict,
decided or not, must be the suite's, and a verdict that says `invalid` of a query that fits is refused.

## Test

`VerifyCommandTest.aReportThatWasEditedAroundItsEvidenceIsRefused`.

## Cost

None.

## Review

Each key of 32 true verdicts with proofs, and of their report, was removed and changed in turn, and each status swapped: 2,825 edits, after these were mended:
two verdicts of one name, a witness or certificate beside a status that has none, a false `invalid` without `--suite`, and dropped warnings
(`VerifyCommandTest.nothingThatIsLeftOfAVerdictIsEditedAwayInSilence`, `aVerdictThatHasLostItsWarningIsRefused`).
Without proofs, [a false verdict passed](verify-passes-false-verdict-on-trust.md).

What still passes leaves every claim true: `run`, `engine`, the words of `method`, `coverage`, `certified` and `reason`, hints, and another true witness.
A verdict that was replaced whole [by an `incomplete`](verify-passes-hidden-answer.md) passed too.
