# An upload to another batch left a deleted night with its one passing run

## How it showed

A tester of the core found it, on real nodes. While a failed night was being deleted, its fixed-seed run was uploaded to the next. The deletion got 503, the night kept only that run, and its gate exited with 0.

## Cause

The deletion yielded to any later upload of a run, though to take it out of this batch undid nothing.

## Fix

Such a run stays, and leaves the batch, unless something has been uploaded into this batch meanwhile, or the catalog was restored (`PinAndDeleteService.removeOrRelease`). Then the batch is one that a client has begun again, as before.

## Test

`WholeBatchDeletionTest.aRunThatALaterCallHasStoredElsewhereLeavesTheBatch`. It failed without the fix.

## Cost

A run that came again without a batch is counted under `in_other_batches`.

## Review

A tester who had not written it reran the first case, which passes, and raced uploads against deletions on three real nodes. No uploaded run was lost, nor by a restore or a loss of the catalog afterwards. But about one such deletion in ten still kept a few runs in the old batch, by reading because the release is tried only once. That was reported.
