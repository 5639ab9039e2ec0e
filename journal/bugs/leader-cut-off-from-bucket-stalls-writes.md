# leader-cut-off-from-bucket-stalls-writes

Found by an independent test of the operator's tools.

## How it showed

When the bucket left only the leader's requests unanswered, every write of the cluster waited for 30 s.

## Cause

The leader asked the other keepers only after its own attempt had failed, which takes the client's whole timeout.

## What was tried

In d44b05e3 the other keepers tried too after 3 s, and if one was done first the leader stepped down. The upload that took 30 s then took 4.
But [a slow bucket then kept every leader from starting](slow-puts-keep-every-leader-from-starting.md), which is worse, so that was undone.

## Fix

The keepers compare equal work, and never in a leader's start: see [the slow leader](slow-leader-stalls-the-cluster.md), which has the cost too.

## Test

`LeaderDutiesTest.aLeaderThatTheBucketKeepsWaitingGivesWayOnlyIfTheFaultIsItsOwn`. Its case of the leader's own fault failed without the fix.
