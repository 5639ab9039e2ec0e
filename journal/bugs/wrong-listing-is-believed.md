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
