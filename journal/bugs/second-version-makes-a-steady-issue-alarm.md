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
