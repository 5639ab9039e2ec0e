# A drained zone held up all repacking

## Who found it

An independent test of [the fix for zones](repack-leaves-old-runs-in-one-zone.md), which caused it.

## How it showed

A zone's only node died, was drained, and was taken off the list. Deleted runs then stayed in their packs.

## Cause

`Repacker` waited for the zone of every node that had ever worked, unless that was on the list.

## Fix

`CancelDrain` notes that such a node no longer works, as it already forgot its machine and its limits.

## Test

`SpreadTest.aDeadZoneThatWasDrainedHoldsUpNoPack`.

## Cost

None.
