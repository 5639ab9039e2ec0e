# lost-reply-keeps-verdict-from-manifest

## How it showed

On other seeds, `StoreSimulationTest.aMisleadingBucketCostsOnlyTimeEvenInARebuild` found a check without its verdict after a rebuild, though the verdict was two minutes older than the catalog's loss. It would have been computed again.

## Cause

The verdict's transaction was applied, and its reply was lost. So nobody was told to write the manifest, and the next attempt found the check finished. Only the sweep, up to ten minutes later, would have written it.

## Fix

A transaction on checks that gets no answer has the run's manifest written all the same, after the node has caught up. A node that dies in that moment still leaves it to the sweep.

## Test

`RecoverySimulationTest.aVerdictReachesItsManifestThoughTheCatalogsReplyIsLost`. Without the fix it failed in a bucket; on disks its three histories passed.

## Cost

One write to the catalog and one manifest for each run whose transaction got no answer. Not measured.

## Review

Only its test was run, in simulation, with `-Dseed=7700`, and passed. It was not tried on real nodes, nor without the fix.
