# The pins of many nights excused a surge

## How it showed

A tester of [an earlier fix](pinned-run-mutes-escalation.md#review) found it, on the real programs. One failed run of each of ten nights was pinned, and those nights had gone. A rise from 2 to 14 of 60 runs then passed.

## Cause

What was left of those nights still counted in the sum, at a rate of 100%.

## Fix

Tonight is also held against the sum of only those nights that are not much smaller.

## Test

`IssueTrackerTest.norDoThePinsOfManyNights`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

None.

## Review

On the real programs the first case no longer shows the bug. The test fails on the code before the fix, and no older test was weakened.
Beyond that the change was only read, and nothing was found. [The false alarms](returned-bug-passes-fail-on-new.md#cost) were counted again, and none was a surge.
