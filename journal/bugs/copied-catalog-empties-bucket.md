# copied-catalog-empties-bucket

## How it showed

A cluster that was started from a copy of the catalog expired a run that the owner had pinned since. Once that was mended, a `DELETE` that was sent to the copy still destroyed the run.

## Cause

Expiry did not look at the manifests, and the bucket knew a cluster by its catalog's id alone.

## Fix

For expiry, see [restore-forgets-renewed-retention](restore-forgets-renewed-retention.md).

The owner raises a count in the catalog and in the bucket every 2 s, and before each acknowledgement (`BucketCounter`). A catalog whose count is lower than the bucket's is *behind*. It watches for 5 s, and is not ready, and can't be rebuilt, while the count
moves. If it stands still, the catalog serves as a restored one, but deletes no run's objects until a rebuild, or for a retention time.
Its notes of deletions lie under `provisional/`. The rebuild of a catalog that has lost nothing passes them over, and that catalog's sweep removes them.

A copy of a stopped cluster that starts before the original is the owner, and the original is refused. Their states are the same, so nothing can tell them apart.

## Test

`CopiesTest`, of which `aDeletionInACopyOfTheCatalogSparesTheOwnersRun` was an expected failure before, and `RetentionAfterLossTest.aRunWhosePinWasLostDoesNotExpireWhileItAwaitsTheRebuild`.

## Cost

See [bucket-copy-passes-for-the-store](bucket-copy-passes-for-the-store.md). A restore takes 5 s longer, and frees no space until the rebuild. One more listing before a run's objects are deleted; not measured.
