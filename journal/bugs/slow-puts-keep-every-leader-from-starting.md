# slow-puts-keep-every-leader-from-starting

Found by an independent test of the fixes. It came with d44b05e3, and was in no release.

## How it showed

The bucket stored each put at once and answered it 4.5 s later, for all nodes alike. Leader after leader stepped down, and reads and writes got 503 for as long as that lasted.

## Cause

After 3 s the other keepers confirmed the leader's block too, and the leader took "another was done first" for a fault of its own.
But the others found its object there and put nothing, so they always won. A new leader's first block lost the same race.

## Fix

The race is removed. A leader asks the others only once its own attempt has failed, as before.

## Test

`LeaderDutiesTest.aBucketThatAnswersAllPutsLateUnseatsNoLeader`, seen to fail without the fix.

## Cost

[A leader that is cut off from the bucket](leader-cut-off-from-bucket-stalls-writes.md) held up writes for 30 s again, until the keepers [compared equal work](slow-leader-stalls-the-cluster.md).

## Not covered

A write that waits behind a tick's block can outlast its call's 8 s, and gets 503 though it is stored, as P90 allows. In the simulation, at 4.5 s a put, the fourth call was the first to be acknowledged.
So the test repeats its write for up to 40 s, as the case that showed the bug does.
