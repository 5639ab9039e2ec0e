# A manifest was left on a node that had nothing of the run

## How it showed

`StoreSimulationTest` failed with seed 11569.

## Cause

Of two workers that reviewed one run, the second wrote the manifest after the first had removed the run, which no scan then saw.

## Fix

`GarbageCollector.collect` returns, under the lock, if the node has nothing of the run.

## Test

`StoreSimulationTest.aLateCollectionLeavesNoManifestOnANodeThatHasNothingOfTheRun`.

## Cost

None.

## Review

Five real nodes took 411 rounds of uploads, pins and deletions, while two were paused and killed in turn so that copies moved. Once all runs were deleted, no disk had a manifest or a file of one.
