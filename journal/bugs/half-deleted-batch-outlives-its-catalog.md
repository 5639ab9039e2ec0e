# A half-deleted batch outlived its catalog, and passed

## How it showed

A tester of [an earlier fix](half-deleted-batch-passes.md) found it. A node was killed while it deleted a batch of 100 runs, and the catalog was lost or restored. After the rebuild the batch was shown with about 80 runs, without its one failure, and its gate exited with 0.

## Cause

The decision was only a znode. The rebuild repeated the deletions of the runs that had gone, each of which has a note, and knew nothing of the rest.

## Fix

After the decision, and before any run goes, one note says what is to go: each run by its last call and its pin, the rejections, the bindings and the start (`BatchDeletionNotes`). It leaves out what later calls have touched. A second note says that the deletion has ended.
Once a rebuild has all manifests, it finishes those that have not. Runs that are pinned, or were uploaded again since, stay, and shared ones only leave the batch. A deletion that has ended is never taken up.

The nodes of a restored catalog serve during the rebuild, and showed the half between its first step and this one. So the first step enters each such deletion in `/missing`, and its batch gets 503 until the rebuild ends. A rebuild that a node of an earlier version leads does not take the step; a later one does.

## Test

`HalfDeletedBatchTest`, on disks and in a bucket, with a lost and a restored catalog, and `WholeBatchDeletionTest.aRebuildFinishesItIfTheCatalogHasLostTheDecision`.

## Cost

Two more notes for the deletion of a batch, one with 16 bytes a run, and three more reads a run, in bulk (not measured). No run goes until the first note is stored; single runs can still be deleted then. A rebuild has one more call, `/peer/rebuild-deletions`.
It reads the notes of batches once more. The batch of a deletion that never ended, and the lists of batches, get 503 during each rebuild while that note is kept, and after one that fails, until it is repeated.

## Review

Run on real nodes. The first case passes with a lost catalog. Without the rebuild's new step, four of the six cases of `HalfDeletedBatchTest` fail.
Four deletions of 240 runs raced pins, uploads and rejections, and all nodes were killed (one to three nodes, once with a bucket). The catalog was lost or restored, the batch begun anew, and the catalog replaced again. No rebuild took an acknowledged run, pin or rejection, or left a run that was to go.

Three faults were found, and were open at the time of this review:

- Runs that 2.0 has stored stay, so half of such a batch still passes once the catalog is lost (3 of 3). By reading, their ids in the note include the clock, which the rebuild sets anew.
- A catalog that was copied during the deletion does it again when it is restored, and destroys the runs that were uploaded again meanwhile. The batch then passes without them. By reading, that is the work of the restored decision, and not of the notes.
- With a `store` folder that is full to the last byte, the batch is hidden and nothing is freed until a single run is deleted. Before this fix the deletion made its own room.

The 503 during a rebuild was run later, on two real nodes with a bucket and a sound catalog; with a restored one it was only read. A rebuild during the deletion of 120 runs showed only 503 and then 404, and the name could be used again.
When the rebuild's node was killed, the batch, the list of batches and backups still got 503 a minute after the deletion had ended. The answer names the command, and another rebuild ended that.
