# A sweep removed the note of a batch's deletion, and half the batch passed

Status: fixed. WRONG.

## How it showed

It was suspected by reading, and then shown in simulation. With a bucket, a batch's deletion begins just after a rebuild, and the catalog is lost before it ends, but after a sweep.
The next rebuild did not finish the deletion, and left the rest of the batch with no rejection.

## Cause

For a few seconds after a rebuild a node still puts its notes of deletions under [`provisional/`](deletion-after-a-rebuild-is-undone-in-a-bucket.md), and so [the one that begins a batch's](half-deleted-batch-outlives-its-catalog.md).
A sweep keeps those that the catalog knows of, and asked only the tombstones of runs. So it took this one for a copy's.

## Fix

It also keeps a note whose very deletion the catalog has decided and not yet ended (`BatchDeletionNotes.isUnderWay`). One that has ended needs no note.

## Test

`HalfDeletedBatchTest.aSweepKeepsTheProvisionalNoteOfOneThatIsUnderWay`, which failed without the fix. It places the note by holding its request back. The case was not run on real nodes.

## Cost

One more read for each such note. A coordinator of an earlier version still removes it.
