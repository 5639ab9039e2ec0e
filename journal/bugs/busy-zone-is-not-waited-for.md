# A passing error left a block in one zone

## Who found it

A review of the source.

## How it showed

In simulation. A zone's only node answered with an error before its archive had seen the block. The block was confirmed in the other zone alone.

## Cause

Since [a full zone holds nothing up](full-disk-in-small-zone-stops-catalog.md), any error counted as a refusal.

## Fix

A node says so when its archive has tried and failed, and only that counts. A node of 3.0 can't say that, so any error of its still does.

## Test

`HoldersTest.aZonesOnlyNodeIsWaitedForIfItIsMerelyBusy`, which failed before.

## Cost

Writes wait for such a node, as for a silent one.
