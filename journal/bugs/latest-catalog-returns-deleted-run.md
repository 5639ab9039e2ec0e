# A deleted run returned with a bucket's latest catalog

## How it showed

In simulation, with a bucket. The catalog was restored, and a run was deleted. Before any rebuild, the latest state of the catalog took the restored one's place. The run was there again, and a rebuild left it.

## Cause

To the bucket, the restored catalog looks like [a copy beside its owner](copied-catalog-empties-bucket.md), whose deletions must not reach the owner's runs. So such a deletion can't be kept, and must not be acknowledged.

## Fix

A catalog that is behind its bucket answers the deletion of a run or a batch with 503, and names the rebuild (`RunStore.requireLastingDeletions`).
The provisional notes stay, for a deletion that had passed that check when the catalog fell behind.

## Test

`LostCallsTest.aCatalogThatIsBehindItsBucketTakesNoDeletionUntilItIsRebuilt`, and `ObjectStoreTest.aCatalogThatIsBehindItsBucketDeletesNothingUntilItIsRebuilt`, which fails without the check in either route.

## Cost

With a bucket, nothing can be deleted between a restore and its rebuild. That freed no space before either.

## Review

A real node with a bucket was restored. Deleting a run or a batch, known or not, and unpinning, all got 503 until the rebuild. With the latest catalog back, every run was there.
Deletions after the rebuild outlived a loss of the catalog. Nothing was found. With the check out of both routes `ObjectStoreTest`'s case fails; that of `LostCallsTest` does not go through them.
