# The rebuild of a sound cluster freed a name that a batch had bound, or failed

## How it showed

In the check of the promises. A batch was deleted, and a later one of its name bound the same version of a suite. That run was deleted, and the suite edited.
After a rebuild, the batch's next upload was asked the edit. Under load the rebuild also exited with 4, when an upload to such a batch overtook it.

## Cause

The [second fix of restore-binds-the-wrong-version](restore-binds-the-wrong-version.md). A deletion's note names a binding by its name and version, which the later batch's has too.

## Fix

`SuiteBindingTable.removeCleared` looks only at a batch that a rebuild has given another start, and at bindings from before that. One that it keeps is written anew, and so is the later batch's for good.
If an upload overtakes it, it looks again, and in the end keeps the binding. A copy of the shared records that lacks a batch's start brings back no binding that a deletion has named.

Since then [receipts](later-batch-loses-an-unasked-binding.md) say which it keeps, and [not the runs' checks](rebuild-gives-batch-deleted-version.md).

## Test

`CallsAfterLossTest.butALaterBatchKeepsTheSameVersionThatItHasBoundItself`. The upload that overtakes is in `aBindingsRemovalLooksAgainIfUploadsOvertakeIt`.

## Cost

After a loss of the catalog, [a later batch could lack a binding](later-batch-loses-an-unasked-binding.md) that none of its runs showed. That is fixed.

## Review

The test of overtaking uploads was added. It fails if their refusal is not caught, and passes on 100 other seeds.
A later batch's binding was then held against a lost catalog and two restores, in both stores. If none of its runs was asked that version, [it could be lost](later-batch-loses-an-unasked-binding.md).
