# leader-cut-off-from-bucket-stalls-writes

Open. Found by an independent test of the operator's tools.

## How it shows

When the bucket leaves only the leader's requests unanswered, every write of the cluster waits for 30 s.

## Cause

The leader asks the other keepers only after its own attempt has failed, which takes the client's whole timeout.

## What was tried

In d44b05e3 the other keepers tried too after 3 s, and if one was done first the leader stepped down. The upload that took 30 s then took 4.
But [a slow bucket then kept every leader from starting](slow-puts-keep-every-leader-from-starting.md), which is worse, so that was undone.

Not tried: to compare equal work, such as a put of a new key by each keeper, and never in a leader's start.

## Test

`LeaderDutiesTest.aLeaderThatTheBucketKeepsWaitingGivesWayOnlyIfTheFaultIsItsOwn`. Its case of the leader's own fault is expected to fail.
