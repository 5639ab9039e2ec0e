# After an unpin of an older version's run, a restore undid its later tags and its deletion

Status: fixed. LOST DATA (a tag), and a deleted run came back. P53, P56, P84.

## How it showed

A tester of the operator's tools found it with a random load, in an upgrade from 54240ace. 2.0 had pinned a run. After the upgrade the catalog was copied, and the run was unpinned, and then tagged, deleted, or deleted with its batch.
After a restore of the copy and a rebuild, the tag had its earlier value, and the deleted runs were back, pinned.

## Cause

An older version's record has no tokens, and its state stands for its last call. An unpin changed that state and left no trace of the one before. So later calls did not name the restored record,
which passed for one that an older version had acknowledged again.

## Fix

`RunRecord.withPinned` gives such a record tokens when it changes: the state before, which is its origin, and the state after, which stands for its last call as it did before the fix. So a deletion that spared the unpinned record still does.
The clock stays, unlike in `withOrigin`. Otherwise an unpin during a batch's deletion could pass for [an older node's upload](older-nodes-repeat-is-deleted-with-its-batch.md).

## Test

`UnorderedCopiesTest.anUnpinHidesNoLaterTagOrDeletion`, on disks and with a bucket, failed without the fix. The tester's script was run again on three real nodes with disks, and all three calls were kept.

## Cost

Such a record has three more numbers, in a field that exists. An unpin that an earlier version has answered [stays unordered](older-versions-changes-stay-unordered.md).

## Review

A tester who had not written it read it, and reran the first case on three real nodes, with disks and with a bucket. All three calls were kept. Not run: an unpin while older nodes are still up, and the test without the fix.
