# rebuild-revives-a-batch-that-was-deleted-twice

Status: fixed

## How it showed

A reviewer of [rebuild-revives-half-a-deleted-batch](rebuild-revives-half-a-deleted-batch.md) found it. A passing run was in two batches. One was deleted, and begun again with a failing run. The passing run was uploaded to it again, and a restore lost that.
The batch was then deleted once more. The rebuild brought it back with only the passing run, and it passed.

## Cause

`LostCall.wouldRejoin` held a deletion back only for a run that the catalog had in the batch. This one had left it, and so did not count as missing from it either.

## Fix

The deletion also gets 503 while a lost call would put a run that is not in the batch back into it.

## Test

`CallsBeforeRebuildTest.aDeletionWaitsForALostReturnToItsBatch` fails on disks without the fix. With a bucket the deletion was refused before too.

## Cost

Such a batch can't be deleted until the rebuild. A loss that [no node which is up knows of](loss-is-unknown-until-a-disk-shows-it.md) still goes unseen. No change of format.
