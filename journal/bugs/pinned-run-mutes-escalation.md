# A pinned run kept an issue from ever escalating

## How it showed

A tester of the core found it, on the real programs. An issue failed 2 of 60 runs a night. One of those was pinned, and its batch deleted. When all 60 failed, `--fail-on-new` exited with 0.

## Cause

The pinned run kept its batch, now a night on which every run had failed. No night can be twice as bad as that.

## Fix

A night with under half of tonight's runs no longer decides alone. It counts in the sum of the earlier nights, whose rate tonight's must double too.
If nothing else is left of the earlier nights, their rate is unknown, and nothing escalates against it.

## Test

`IssueTrackerTest.whatIsLeftOfAnExpiredNightDoesNotExcuseASurge`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

A rate that only a much smaller night has had before can raise an alarm.

## Review

On real nodes the first case no longer shows the bug. Its test fails on the code before the fix, and no older test was weakened.
By reading, whatever escalated before still does. The pins of several nights still excused a surge, twice on a real node: with one failed run left of each of ten nights, and three whole nights
that failed 2 of 60, a night that failed 14 of 60 passed. Without the pins it escalates.

Since fixed: [pins-of-several-nights-excuse-a-surge](pins-of-several-nights-excuse-a-surge.md).
