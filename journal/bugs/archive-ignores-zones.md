# All copies of the archive could lie in one zone

## Who found it

An independent test of 3.0 on real processes.

## How it showed

All nodes crashed, and the zone of the three holders stayed away. None of 30 pinned runs came back.

## Cause

`HolderChoice` had a rule of its own, which knew only machines.

## Fix

Holders are chosen, and blocks and snapshots confirmed and counted, by the store's `Spread`.

## Test

`HoldersTest.holdersLieInSeveralZonesAndOneZoneConfirmsNothing`.

## Cost

Each block waits for a second zone, while the members have one.
