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
