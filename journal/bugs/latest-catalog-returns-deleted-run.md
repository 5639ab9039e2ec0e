# A deleted run returns with a bucket's latest catalog

Status: open. WRONG. Nothing is lost.

## How it showed

In simulation, with a bucket. The catalog is restored, and a run is deleted. Before any rebuild, the latest state of the catalog takes the restored one's place. The run is there again, and a rebuild leaves it.

## Cause

To the bucket, the restored catalog looks like [a copy beside its owner](copied-catalog-empties-bucket.md), whose deletions must not reach the owner's runs.

## Fix

None has been tried. Left to try: a catalog that is behind its bucket refuses deletions until the rebuild.

## Test

`OpenDeletionBugsTest.aDeletionInARestoredCatalogOutlivesTheReturnOfTheBucketsLatest` is expected to fail.
If the restored catalog stays, it passes.

## Cost

None yet.
