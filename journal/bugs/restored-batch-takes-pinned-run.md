# After a restore, deleting a batch destroyed a pinned run

LOST DATA. Found in a review, on real nodes, on disks and in a bucket.

## How it showed

A run was pinned, or uploaded to a second batch. Then the catalog went back in time, and somebody deleted the run's first batch. The rebuild exited 0, and the run was gone.

## Cause

A batch's deletion went by the catalog's record alone, and its tombstone let the manifests go that knew better. Expiry asked them first; this did not.

## Fix

Before a run goes with its batch, the store is asked. With a lost pin it stays and is listed as pinned, and with a lost batch it only leaves this one, as without the restore.
On disks a majority of the replicas must answer, as far as they are members. In a bucket the manifests are read while the catalog is behind.

## Test

`RecoveryTest.deletionsQueriesAndTagsThatARestoreHasLostAreMadeAgain` on a real node; `CallsAfterLossTest.theStoreTellsOfThePinOrTheBatchThatWouldKeepARestoredRun`
and `oneSilentReplicaHoldsUpNoBatchsDeletionButTwoDo`. The first was seen to fail when the store's answer is ignored, and when the rebuild replays no notes.

## Cost

On disks, one or two calls to peers for each run. With one of three nodes paused, 149 runs took 4 s in place of 2 s (one try each, on a loaded machine). While two of a run's replicas are members and silent, its batch's deletion gets 503 and is finished later.
Replicas that are down are not waited for, but [the tombstone spares their copies](batch-deletion-misses-absent-pin.md).

## Review

`PinAndDeleteService` was read, and the case was run again on one real node, on its disk. The run with the lost pin and the one with the lost batch were readable after the rebuild, and the third was gone. Nothing was found.
