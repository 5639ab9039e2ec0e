# Another wording's passes made an issue look rare

## How it showed

A tester of [that fix](unasked-runs-make-a-return-look-rare.md#review) found it, on a real node. The other 17 runs had passed the question with another parameter, and the gate exited with 0.

## Cause

Decided runs were counted by the question's name.

## Fix

A night keeps which runs have decided each failed question, in the wording that counts (`NightVersions.deciding`). For an issue of several questions, see [the next fix](second-question-makes-a-return-look-rare.md).

## Test

`BatchGateTest.theRateIsOfAllRunsThatHaveDecidedTheQuestionAsItIsWorded`, case `reworded`. It failed without the fix.

## Cost

A bit for each run and failed question of a night.

## Review

A tester who had not written it reran the first case on a real node, and the gate now fails. The change has [caused another false pass](second-version-makes-a-steady-issue-alarm.md#review).
