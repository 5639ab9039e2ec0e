# A run outlived the deletion of both its batches, if a restore came between them

Status: fixed. PROMISE; nothing was lost. P8, P57.

## How it showed

A tester of the core found it on three real nodes. A run was in two batches. One was deleted, and a restore lost that. Before the rebuild the other was deleted, and the answer counted the run as being in other batches.
After the rebuild the run was there, in no batch and not pinned.

## Cause

`MissingRuns.requireDeletable` asked for lost runs and lost uploads, but not whether a run had left its other batches. So the deletion only released it, and the rebuild took it out of the first batch too.

## Fix

It also refuses if the catalog has one of the batch's runs in several, and a lost call leaves it in this one alone (`LostCall.leavesOnly`). The 503 names the rebuild.
That needs a lost call which is on record and still lacking, for which the other batch is refused already. A sound cluster has none.

## Test

`LostCallsTest.norWhileOnlyALostDeletionLeavesItsRunInAnotherBatch`, on disks and with a bucket, failed without the fix. The tester's script was run again on real nodes with disks: the deletion got 503, and after the rebuild it took the run.

## Cost

Such a deletion waits for the rebuild. Like every such guard, it holds only [once a disk has shown the loss](loss-is-unknown-until-a-disk-shows-it.md).

## Review

A tester who had not written it reran the first case, which passed. On three sound nodes, 210 deletions of batches that shared their runs all got 200, and the runs went with their last batch.
So did 12 just after the return of a node that had missed a deletion and an upload. Not run: a bucket, older nodes, and the test without the fix.
