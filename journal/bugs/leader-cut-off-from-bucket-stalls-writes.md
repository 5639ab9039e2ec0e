# leader-cut-off-from-bucket-stalls-writes

Found by an independent test of the operator's tools.

## How it showed

When the bucket left only the leader's requests unanswered, every write of the cluster waited for 30 s.

## Cause

The leader asked the other keepers only after its own attempt had failed, which takes the client's whole timeout.

## Fix

`HedgedConfirmation`: after 3 s the other keepers try too, and if one is done first the leader steps down. The upload that took 30 s then took 4.

## Test

`LeaderDutiesTest.aLeaderThatTheBucketKeepsWaitingGivesWayOnlyIfTheFaultIsItsOwn`, seen to fail without the fix. It also shows that a bucket which is slow for all causes no election.

## Cost

A virtual thread for each block; not measured. A block that takes over 3 s is put by every keeper.

## Not covered

By reading: a keeper that is already cut off when it wins an election still waits for the client's timeout in its start. Others may not confirm a head that has yet to be checked.
