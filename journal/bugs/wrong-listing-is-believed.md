# wrong-listing-is-believed

## How it showed

One wrong listing made clean-up delete other runs, or a rebuild exit with 0 and no run.

## Cause

Whatever the SDK made of a 200 was believed.

## Fix

`S3Bucket` refuses a page with no `IsTruncated`, another prefix, a key outside the prefix, or one that repeats. `BucketLayout` checks the prefix too. A well-formed answer can
still leave keys out, so clean-up deletes no file unless two listings agree on the manifests, and a rebuild looks twice for each run.

## Test

`WrongListingTest`, `WrongBucketTest`.

## Cost

One more listing in a rebuild for each run that stays absent; not measured.

## Review

By reading only: no single wrong listing was found that deletes a file or hides a run from a rebuild. Two well-formed ones in a row that leave out the same manifest still can.

Old, empty and slow answers were then put into the simulated histories (`StoreSimulationTest.aMisleadingBucketCostsOnlyTimeEvenInARebuild`), and one rebuild ended without a run. A rebuild now believes no single listing, and fails if a last look
finds a manifest that it has left out. A restored catalog [deletes nothing](copied-catalog-empties-bucket.md), whatever is listed. Both have cases in `WrongBucketTest`. That doubles a rebuild's listings; not measured.
A store that leaves an object out of every listing can't be told from one that has lost it.
