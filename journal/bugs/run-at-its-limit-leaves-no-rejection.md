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

## Review

On the real programs the first case no longer shows the bug. The test fails on the code before the fix, and no older test was weakened.
On three nodes a run with 100 tags was refused through each, and each batch's gate exited with 2. An upload without the tag mended that, and the gate exited with 1.
Where the run was in the batch already, but unchecked, it exited with 3. The limit on the tags' bytes was only read.
