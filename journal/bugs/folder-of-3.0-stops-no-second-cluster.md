# A folder of 3.0 stopped no second cluster

## Who found it

A review of the fixes to restores.

## How it showed

In a simulated cluster, blank keepers founded a second cluster. Two nodes of the first returned without `store/ensemble.json`, and joined it.

## Cause

Only that file told a node that its keepers had had another cluster, and 3.0 did not write it.

## Fix

Without it a node goes by `heard.keepers.json`, which 3.0 did write: it stops the cluster if most keepers have the URLs that its own had.

## Test

`RebuildTest.aFolderOf30StopsASecondClusterOnlyAtItsOwnKeepers`. It was also tried on real nodes, with folders that 3.0 wrote.

## Cost

None known. A node that still runs 3.0 stops nothing until it is upgraded.
