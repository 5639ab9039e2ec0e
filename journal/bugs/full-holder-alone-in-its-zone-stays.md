# A full holder that was alone in its zone was never replaced

## Who found it

A review of the source.

## How it showed

In simulation, with three zones. New blocks had two copies for as long as that disk was full, though a fourth node had room.

## Cause

`HolderChoice` ranked failing nodes last, but then took the farthest whatever its rank.

## Fix

Nodes that can take blocks are listed first. The full one is still sent each block, so it returns once it has room. Until then the archive counts as under-replicated.

## Test

`HoldersTest.aFullHolderThatIsAloneInItsZoneIsReplacedUntilItHasRoom`, which failed before.

## Cost

The stand-in fetches the archive.
