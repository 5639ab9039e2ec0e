# A batch passed without a run that was at its limit of batches or tags

## How it showed

A tester who followed up leads found it, on the real programs. A fixed seed's run was in 100 nights. On the next its upload got 503 for good, and that night's digest passed without it.

## Cause

A 503 leaves no rejection, since a repetition is expected to get through.

## Fix

These three limits leave one, which an upload that gets through mends. The answer is still 503.

## Test

`BatchGateTest.aBatchHearsOfARunThatHasNoRoomForMoreTags`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

None.
