# The rejections of a batch that an older version has deleted reappear in the next of its name

WRONG: a sound batch does not pass. Nothing is lost.

## How it showed

By reading, and then in simulation, on disks and in a bucket. A newer node rejects an upload, and an older one deletes the batch. A run begins a new batch of that name, and a node restarts. The new batch has the old rejection.

## Cause

An older version records nothing of what it has cleared. So `StoredNotes.restoreRejections` takes the rejection's note for one that a restore has lost.

## Fix

Once a rejection is in the catalog, its id is recorded beside the tombstones, where no older version removes it. A restore loses both or only the record. So a rejection that is recorded and gone
was removed, and no note or copy brings it back. That also covers one that an older version has mended, or deleted from a batch that a pinned run keeps in being.

## Test

`DeletionLimitsTest.theRejectionsOfABatchThatAnOlderVersionHasDeletedStayOutOfTheNext`. It makes the catalog call that 54240ace makes, and runs no such node.

## Cost

One more write for each rejection, and up to eight znodes for a batch that has any, for `--retention`. Not measured. If the catalog is lost, the older version's deletion is lost with it.

## Review

With two real nodes of this version and one of 54240ace, which deleted two batches that had rejections. Both were begun anew, and the old rejections stayed away through a restart of each node and a rebuild.
A rejection that came again stayed, and so did one in a third batch. On one node, the new record hid no rejection after a restore or a loss of the catalog, with `--backup`. Nothing was found. The test fails without the record.
