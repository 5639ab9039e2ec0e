# long-jobs-stolen-in-circles

## How it showed

Three checks of 23 s on two nodes with four cores had not ended after 400 core-seconds, with about 100 thefts.

## Cause

A node with a free core stole a long job for which it had no memory. There the job was new, so it put the resident out, which was then stolen in turn.

## Fix

A thief takes only a job that its scheduler would admit at once, and one that has been preempted before only if it also has a place for long work.
What a job has lost is in its claim (`JobClaim.lostSeconds`). The node that loses a running job adds to it, and the new owner reads it at the start and every 2 s.
Protected work is not offered to thieves. The bound is in [long-job-restarts-for-ever](long-job-restarts-for-ever.md).

## Test

`EveryJobEndsTest.longJobsAreNotStolenInCircles` and `theBoundMovesWithAJobThatIsTakenAwayAgainAndAgain`.

## Cost

The claim has a new field, `lost`, which is left out while it is 0. An older node ignores it, and drops it when it rewrites the claim, so the bound holds only
once all nodes are upgraded. A theft of a running job costs one more transaction. A long job may wait beside an idle core on a node that has no memory for it.

## Review

The code was read, the reproduction run again, and its tests played on 25 other seeds. No circle was found. A thief leaves a wide question's own memory out of its estimate, so such a job may have to wait there too.
