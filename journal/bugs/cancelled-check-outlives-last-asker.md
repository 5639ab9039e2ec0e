# A shared check goes on after one batch has cancelled and the other is deleted

## Who found it

An independent test of the fixes for batches, on a real node.

## How it showed

Two batches shared an endless check. One cancelled, the other was deleted, and the check still ran.

## Cause

Deleting a batch drops its wish, and stops no job.

## Fix

When a batch goes, a check stops if nobody else wants it and another asker has cancelled it since that batch last asked. So it is still a cancellation that stops it, and none outlasts a later request.

## Test

`SharedRunsTest.aCancellationTakesEffectWhenTheOtherBatchIsDeletedUnlessThatHasAskedSince`, and the model of `CommandHistoriesTest`.

## Cost

None.
