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

## Review

On a real node the first case no longer shows the bug, and the test fails without the fix. A search with a copy of the rule found that expiry could still put an alarm off to a night that is past, and so lose the next one.
A real node did the same. That is [fixed since](expiry-revives-an-absence-that-swallows-an-alarm.md).

With 10, 4, 7, 0, 2, 3, 0 and 7 failures in 10 runs, the last night raises an alarm only if the first is kept. There the nights that are left are too little evidence.
In the copy, an issue that fails 3 of 30 runs a night has [three to four times as many false returns](returned-bug-passes-fail-on-new.md#cost) as before this fix.
