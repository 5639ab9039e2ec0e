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
