# An old night's expiry moved an alarm to a night that was past

## How it showed

A tester of [an earlier fix](returned-bug-passes-fail-on-new.md#review) found it, on the real programs. A return was excused on night 12. Night 1 was deleted, and by the nights that were left, night 12 had raised the alarm. So night 13 did not.

## Cause

The issue's rate was taken from its first sighting, and rose when that went.

## Fix

Its rate since any of its appearances counts. So to lose old nights can take an alarm away from the past, but not put one there, unless a night that goes is in the middle, or begins an appearance.

## Test

`IssueTrackerTest.anOldNightsExpiryDoesNotMoveAnAlarmIntoThePast`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

An issue that comes in bursts is more often taken for fixed and back.

## Review

On the real programs the first case no longer shows the bug. The test fails on the code before the fix, and no older test was weakened.
The exception in the fix is met by plain expiry. On a real node, nights with 1, 3, 0, 0, 3, 7 and 7 failed runs of 10 raise an alarm on the sixth. If the first is deleted just before that, none does.
