# upgrade-misses-deleted-runs

## How it showed

On three real nodes, in a rolling upgrade from 1.0, two runs were deleted through the node that still ran 1.0. Once another node had restarted, their batch and the lists of issues got 503,
and so did other logs under their names. The cure that the answers named would have brought the runs back.

## Cause

Version 1.0 leaves no tombstone, so the manifests on the upgraded nodes [passed for signs of a restore](restored-catalog-passes-without-its-runs.md).

## Fix

While a node of an older version is a member, the others record the cluster's clock in `/missing`. A run from before that time which the catalog lacks may have been deleted, and is not missed.
Its files are still set aside.

## Test

`MissingRunsTest.aRunThatANodeOfAnOlderVersionHasDeletedIsNotMissed`.

## Cost

A write a minute while versions are mixed. A catalog that is restored to such a time does not miss the runs of the next minute.

## Review

On three real nodes, in a rolling upgrade from 1.0, four runs were deleted through the last 1.0 node, one just before it was killed and upgraded. After restarts, also of all at once, they were 404, their batch and the list of runs
were served, and their names took other logs. Nothing was found. Restores were not tried.
