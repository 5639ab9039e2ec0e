# rebuild-revives-half-a-deleted-batch

Status: fixed

## How it showed

A reviewer of [restore-forgets-unordered-changes](restore-forgets-unordered-changes.md) found it. A passing run that was in two batches was uploaded to the first again, with a tag, and a restore lost that.
The first batch was then deleted. The rebuild brought it back with only that run, and it passed.

## Cause

Leaving a batch has no token, so `RecordMerger` takes any later joining than the catalog's for one that came after the deletion. The deletion went ahead though the catalog lacked such a joining.
An upload without a tag did the same if the deletion came before the node's collector had given the catalog its token.

## Fix

A batch's deletion gets 503 while a lost call has an upload to that batch, of a run that is in another too (`MissingRuns.requireDeletable`). An upload that changed nothing is no lost call, so its token is now put back when the manifests are compared, before anything is answered.

## Test

`CallsBeforeRebuildTest.aRebuildPutsNoRunBackIntoABatchThatWasDeletedAfterItsLostUpload`, with and without a tag, fails without the fix. `WholeBatchDeletionTest.itWaitsForTheRebuildIfThatWouldPutASharedRunBack` shows that the deletion asks.

## Cost

Such a batch can't be deleted until the rebuild. A loss that [no node which is up knows of](loss-is-unknown-until-a-disk-shows-it.md) still goes unseen. No change of format.

## Review

A tester who had not written it reran the first case, which passes. In 200 random histories with one restore, on one real node and on three, the runs ended as acknowledged, and no deletion was refused after the rebuild. A case written for it still showed the false pass, and is [fixed too](rebuild-revives-a-batch-that-was-deleted-twice.md): the run had left the batch by an earlier deletion, and the restore lost its return.
