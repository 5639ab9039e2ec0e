# A rebuild never ended for a run with many manifests, in a bucket that sometimes denies an object

## How it showed

CI found it, in simulation: seed 35 of `StoreSimulationTest.aMisleadingBucketCostsOnlyTimeEvenInARebuild`, once other fixes had shifted its history. 446 rebuilds in a row failed, 421 of them for one run.

## Cause

A run's manifests counted only if every listed one was found in a single pass, and four passes were tried. That run had over 40, and in time 89: more were written, and none deleted, while the rebuild was unfinished.
About one get in twenty was wrong, so hardly a pass had all. Why so many were written was not traced.

## Fix

What a pass has read is kept, since no key is written twice. The next gets only the rest, and drops what is no longer listed.

## Test

`IncompleteRebuildTest.aRunWithManyManifestsIsRebuiltThoughSomeGetIsAlwaysWrong`, which fails without the fix. Seed 35 passes too, but the fix shifts its history.

## Cost

None.

## Review

On a real node, with 103 manifests and one get in twenty denied, the first rebuild gave all back; before the fix two failed. With the newest always denied, rebuilds exited with 4 until the bucket was sound. Stale listings were not tried.
