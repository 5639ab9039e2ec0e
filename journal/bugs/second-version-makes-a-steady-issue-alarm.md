# One more question about the failed runs made a steady issue alarm

## How it showed

A tester of [that fix](unasked-runs-make-a-return-look-rare.md#review) found it, which had caused it, on a real node.

## Cause

An issue's rate was of the question that the fewest runs had decided.

## Fix

[It is of all those runs](other-wording-makes-a-return-look-rare.md).

## Test

`BatchGateTest.theRateIsOfAllRunsThatHaveDecidedTheQuestionAsItIsWorded`, case `probed`. It failed without the fix.

## Cost

None.

## Review

A tester who had not written it reran the first case on a real node, without an alarm. But it has caused a false pass, which was reported: if three runs fail a question that the other 17 were not asked, and one of the three also fails one that all were, the rate is 3 of 20, and the issue's return passes. The version before it fails that gate.
