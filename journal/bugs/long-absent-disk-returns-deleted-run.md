# A deleted run returns from a disk that was away for longer than the retention time

Status: open. WRONG. Nothing is lost.

## How it showed

In simulation. A run is deleted while a replica is down. That returns after the tombstone and the notes have been swept, and the next rebuild brings the run back.

## Cause

Tombstones and [notes](rebuild-forgets-acknowledged-calls.md) go some time after `--retention`. Then that disk can't be told from the only one that has the run.

## Fix

None has been tried. Left to try: keep a deletion's note while a node that had the run is absent and not released.

## Test

`OpenDeletionBugsTest.aDeletedRunStaysAwayThoughADiskReturnsAfterTheRetentionTime` is expected to fail.
With the disk back within the retention time, it passes.

## Cost

None yet.
