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

Two wrong listings in a row could still do harm, in two ways. Both are mended.

- They deleted the logs of a run that a rebuilt catalog lacked, since those then looked like an abandoned upload. Once a catalog may have lost runs, logs that nothing names move to `set-aside/` for a retention time, and return when a sweep or a rebuild sees their manifest
  (`SetAsideLogs`; `norDoTheyDeleteTheLogsOfARunThatARebuildHasMissed`). A catalog that has lost nothing has every acknowledged run, and needs no listing to spare one. Keys of reports and checkpoints, which can be computed again, now say so.
  The cost: in such a cluster an abandoned upload, or logs whose deletion failed halfway, are copied once, and take space for a retention time.
- They left a lost pin or batch of a known run out of a rebuild. It now reads those manifests twice too (`twoListingsWithoutItsManifestsLeaveNoPinOutOfARebuild`).

Five wrong listings could still hide a run from a rebuild, until [an index told of it](lasting-wrong-listings-hide-a-run.md).

A review of `set-aside/` found that [it could grow for ever, and take the logs of deleted runs](set-aside-logs-stay-in-the-bucket.md). Both are mended.
