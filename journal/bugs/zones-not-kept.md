# Zones were not kept

## How it showed

With one node paused in each of two zones, uploads got 201 with both copies in the third. After a zone's outage, runs kept two copies in one zone for good.

## Cause

Spares were asked whatever their zone, any two confirmations sufficed, and repair called any three copies whole.

## Fix

See [copies-share-one-machine](copies-share-one-machine.md).

## Test

`SpreadTest`, with zones.

## Cost

See there.

## Review

In the simulated cluster, a zone that was left alone took a run on two of its machines, and none on one: see [one-machine-under-two-names](one-machine-under-two-names.md).
