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

## Review

With real nodes: a running owner's `keeper` folder was copied, the owner took one more run and was killed, and the copy was started and sent deletions, an unpinning and other logs under used names. Then the owner returned, and was rebuilt.
No object was removed, and the copy stood back. But three of its calls reached the owner by that rebuild:

- A run that was deleted and uploaded with other logs replaced the owner's, and `held` became `never_held`. A deleted batch lost its rejection. A catalog that is behind now [takes no deletion](latest-catalog-returns-deleted-run.md).
- An unpinning took the owner's pin off, so that the run would have expired. That is refused too (`CopiesTest.aCopyOfTheCatalogTakesNoPinOffItsOwnersRun`).

A copy's uploads, pins, edits and mutes still reach the owner by a rebuild, as those of a restored catalog must. They remove no run.
