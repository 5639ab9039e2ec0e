# A pinned, failing run took on the verdicts of its expired namesake

## Who found it

An independent test of the fixes for batches, on a real node. The bug came with those fixes, and was in no release.

## How it showed

A failing `seed` was pinned, and its batch deleted. The fixed `seed@pr` passed and expired. The old logs were then sent to `pr` again, which showed them as `never_held` and passed.

## Cause

[A run that takes an expired member's place](resent-expired-run-is-taken-for-other-logs.md) gets its results, and is then asked again unless it lists the batch already. A kept run does.

## Fix

It is asked again unless it was a stored member.

## Test

`OtherNamesTest.aPinnedRunThatTakesItsPlaceKeepsItsOwnVerdicts`, which fails without the fix.

## Cost

None.
