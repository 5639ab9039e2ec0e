# The expiry of the first of several failing nights still moved an alarm into the past

## How it showed

A tester of [an earlier fix](expiry-moves-a-returns-alarm-into-the-past.md) found it, on the real programs. Of nights with 1, 3, 0, 0, 3, 7 and 7 failures in 10 runs, the first was deleted after the fifth. None of the last three raised an alarm.

## Cause

Rates were taken only from the first night of each appearance, and that had changed.

## Fix

They are taken from every night that has the issue. So to lose the oldest nights never puts an alarm into the past. To delete one in the middle still can.

## Test

`IssueTrackerTest.norDoesThatOfTheFirstOfSeveralInARow`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

A rare issue is more often taken for fixed and back.
