# healthy-rebuild-revives-a-deleted-binding

Status: fixed, and so is [a third race](rebuild-removes-a-batch-before-its-deletion-names-it.md) that the review found. WRONG: a false pass.

## How it showed

A tester of operations found it. A batch had bound a suite's first version, and the suite was edited. The batch was deleted and begun again, during a rebuild of a healthy cluster or just before one.
The new batch was then asked the first version, and passed.

## Cause

There were two races. A rebuild read what deletions had named long before it made the bindings. And a copy of the shared records read the bindings before the batches' starts,
so it could have the deleted batch's binding beside the new batch's start, which vouches for it.

## Fix

A rebuild makes each binding on the condition that no deletion has named it and its batch's start, in one transaction (`TombstoneTable.unlessCleared`). That goes for those of manifests and receipts too. A copy reads the bindings last.

## Test

`CallsBeforeRebuildTest.aRebuildGivesNoBatchTheBindingOfADeletedOneOfItsName` puts the deletion before each request of the copying and of the restoring. Both cases fail without the fix.

## Cost

Two more reads for each binding that a rebuild makes. No change of format. A node of an earlier version still has both races.

## Review

Read, and run on three real nodes. The bug is much rarer, but **still shows**. Twice the first case gave the old version to 1 of 30 batches that were deleted during rebuilds, where it had been 13, and to none of 18 that were deleted before one.
A larger case had 1 of 90, and none without rebuilds. That batch had got the deleted one's start too.

By reading, there is a third race. A rebuild meets the note of a deletion that is under way, and leaves out its ids, but still removes the batch if its runs have gone (`NoteArchive.restore`).
The deletion then finds no batch, and names neither its start nor its bindings (`BatchTable.delete`). So a stale copy brings both back. The fix did not cause that, and should stay.
