# One clean night made an excused return be forgotten

## How it showed

A tester of [an earlier fix](returned-bug-passes-fail-on-new.md#review) found it, on the real programs. Nights with 3 failures, seven with none, and then 1, 0, 4, 4 and 4 raised no alarm. Without the single failure they did.

## Cause

Only the last absence was judged.

## Fix

Each absence is judged on every later night that has the issue, until one raises an alarm.

## Test

`IssueTrackerTest.anAbsenceThatWasExcusedIsStillJudgedAfterAnother`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

A rare issue has more chances of a false alarm, one for each absence.

## Review

On the real programs the first case no longer shows the bug. The test fails on the code before the fix, and no older test was weakened.
No further miss was found by reading. [The false alarms](returned-bug-passes-fail-on-new.md#cost) were counted again: they are more, most of all for an issue of about one run a night with a long history.
