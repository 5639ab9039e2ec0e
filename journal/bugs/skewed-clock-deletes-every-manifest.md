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

## Review

By reading, no deletion of a manifest goes by a key's time any more, and pruning and the sweep can't each take the other's. [Holding up each request in turn](sweep-deletes-run-being-rebuilt.md#review),
while three nodes pruned and swept, never left the run without a manifest. Those histories have equal clocks.
