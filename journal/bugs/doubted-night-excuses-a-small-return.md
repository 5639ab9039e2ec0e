# A night whose failures were all in doubt excused a small return

## How it showed

A tester of [an earlier fix](doubted-failures-beside-passes-still-look-rare.md) found it, on the real programs. Nights failed 10 (all in doubt), 1, 0, 0, 0 and 1 of 10 runs, and the last passed `--fail-on-new`.

## Cause

The nights that an absence is held against began at the first sure failure.

## Fix

They reach back over nights whose failures are in doubt.

## Test

`IssueTrackerTest.aNightWhoseFailuresAreAllInDoubtStillShowsThatAnAbsenceIsTooLong`, which fails without the fix. The tester's case no longer shows the bug.

## Cost

None.

## Review

Run on one real node: 14 series of nights, each also without doubt. The first case fails the gate now. With the fix undone it passes the gate, and the test fails. These were open at the time of this review:

- A false pass, if the night in doubt follows the last sure failure, since it then counts as a part of the absence. Nights failed 1 of 50, then 10 (in doubt), 0 and 3 of 10, and the last exited with 0. It did so before the fix too.
- False alarms of the same cause. 10, 10, 1 (in doubt) and 2 of 10 exited with 1, as before. If the first night is in doubt too, the alarm is new with this fix.
