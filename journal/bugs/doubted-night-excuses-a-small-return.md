# A night whose failures were all in doubt excused a small return

## How it showed

A tester of [an earlier fix](doubted-failures-beside-passes-still-look-rare.md) found it, on the real programs. Nights failed 10 (all in doubt), 1, 0, 0, 0 and 1 of 10 runs, and the last passed `--fail-on-new`.

## Cause

The nights that an absence is held against began at the first sure failure.

## Fix

They reach back over nights whose failures are in doubt. Nobody else has tried to break this.

## Test

`IssueTrackerTest.aNightWhoseFailuresAreAllInDoubtStillShowsThatAnAbsenceIsTooLong`, which fails without the fix. The tester's case no longer shows the bug.

## Cost

None.
