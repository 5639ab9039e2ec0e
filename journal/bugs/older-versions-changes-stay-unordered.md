# A restore can undo a tag or a joining that an older version has acknowledged

Status: open. A batch can pass without a run that it had.

## How it showed

By reading, with [the fix for rejoined batches](restore-drops-run-from-rejoined-batch.md), and then in simulation. After the copy of the catalog, a node of an older version gives a tag a new value,
or puts a run into a deleted batch again within the tick of the run's last upload, which lasts up to a minute. After the restore and the rebuild the record is as in the copy.

## Cause

Such a call leaves no token, and that joining does not move the clock. Its manifest then equals a stale one from before an older version's second deletion of the batch.

## Fix

None. Taking the manifest's side would make a sound cluster of mixed versions report a loss and bring deleted batches back; that was not built. For tags the clock could decide, but a rebuild sets it back, so a stale copy could win.

## Test

`UnorderedCopiesTest.alsoWithinTheTickOfItsLastUpload`, which is expected to fail.

## Cost

None.
