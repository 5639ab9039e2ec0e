# skewed-clock-deletes-every-manifest

## How it showed

Two nodes whose clocks differed deleted each other's manifests of a run.

## Cause

Pruning went by the time of day in the key, and the sweep by the order of its own requests.

## Fix

Pruning deletes only manifests that have strictly less than the one just stored. Equal ones are left to the sweep.

## Test

`WrongBucketTest.pruningLeavesAnEqualManifestWhoseWritersClockIsBehind`.

## Cost

An equal manifest stays for up to ten minutes longer.
