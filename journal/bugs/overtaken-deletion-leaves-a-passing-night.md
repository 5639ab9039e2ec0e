# An upload to another batch left a deleted night with its one passing run

Status: open for a run that no other batch has. WRONG: what is left of the batch can pass, until the deletion is repeated.

## How it showed

A tester of the core found it, on real nodes. While a failed night was being deleted, its fixed-seed run was uploaded to the next. The deletion got 503, the night kept only that run, and its gate exited with 0.

## Cause

The deletion yielded to any later upload of a run, though to take it out of this batch undid nothing.

## Fix

A run that another batch has stays there, and leaves this one, unless something has been uploaded into this batch meanwhile, or the catalog was restored (`PinAndDeleteService.removeOrRelease`). Then the batch is one that a client has begun again, as before.

The fix first did so for a run without another batch too. That [broke promises](refused-upload-keeps-a-run-of-a-deleted-batch.md), and was taken out. Such a run stays in the batch, and the deletion gets 503.
`whatIsLeftOfABatchDoesNotPassIfARunHasComeAgainWithoutOne` is expected to fail.

## Test

`WholeBatchDeletionTest.aRunThatALaterCallHasStoredElsewhereLeavesTheBatch`. It failed without the fix.

## Cost

None.

## Review

A tester who had not written it reran the first case, which passes, and raced uploads against deletions on three real nodes. No uploaded run was lost, nor by a restore or a loss of the catalog afterwards. But about one such deletion in ten still kept a few runs in the old batch, by reading because the release is tried only once. That was reported.

A last tester found, on a real node, that an unpin during the deletion keeps a run in the batch too, also a shared one. Nothing was built for that. `norIfASharedRunWasUnpinned` is expected to fail.
The same tester noticed that the test of a run without a batch no longer demanded that it survives. It does again.
