# Repacked runs came back from a restore without their names

## Who found it

An independent test of the operator's tools.

## How it showed

A night was newer than the backup, and its passing runs had expired. Its failing ones came back as `restored-HASH`.

## Cause

A pack that was written again got an index, but not the names that the first had.

## Fix

It gets them from the catalog. One method now writes both kinds.

## Test

`PackTest.aRunThatStaysDoesNotKeepItsNeighboursBytes`. The sizes that this class expects now include the names.

## Cost

One more read for each pack. Packs that are written again while a node of 3.0 is a member have no names.
