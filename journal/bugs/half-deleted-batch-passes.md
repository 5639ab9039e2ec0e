# A batch stayed half deleted, and what was left of it could pass

## How it showed

By reading [late-delete-destroys-new-run](late-delete-destroys-new-run.md). If the deleting node died, or a later call overtook it at one run, the other runs stayed. The summary and the digest then showed a night without some of its failures.

## Cause

Each run went in a transaction of its own, and nothing recorded the whole.

## Fix

One transaction decides: it writes the call's arrival to `/batch-deletions/BATCH` (`BatchDeletionTable`). A coordinator that sees the record twice, 3 s apart, does the rest under the same guards (`AbandonedDeletions`).
A run that a later call has stored again or pinned stays, and stops no other from going. While the record is there, calls that read the batch get 503, and so does one during which a deletion took a step.

A single run of the batch can be read until its turn comes. Nodes of older versions neither write nor heed the record.

## Test

`WholeBatchDeletionTest` stops the node before each of its transactions. By hand, with five real nodes and 120 runs, the deleting node was killed, and paused, with 104 left. The batch, its summary and its digest
gave only 503 and then 404, after about 5 s. The batch was uploaded again before the paused node went on, and stayed whole.

## Cost

Two more transactions for a deletion, three more reads for a call on a batch, and a listing every 3 s on two nodes (not measured). One more znode. A batch can't be read while it is being deleted.

## Review

A real node was killed while it deleted 100 runs. After its restart the batch gave 503, and then 404. `WholeBatchDeletionTest` fails without the record.

**The fix did not outlive the catalog.** If that was also lost (two tries) or restored (one), the rebuild repeated the deletions of the runs that had gone, and nobody did the rest. The batch was shown with 78 to 84 runs, without its one failure, and its gate exited with 0.
The decision was only a znode, where each run's deletion has a note.
