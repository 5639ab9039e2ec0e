# A damaged pack was salvaged without pause

## Who found it

A look at why one test took so long.

## How it showed

On simulated nodes. While no copy of a pack was sound, its replicas read the catalog and each other's disks as fast as they could.

## Cause

A read that misses a file has it repaired at once, and the repair of a pack reads it.

## Fix

A missed pack hastens no repair that is waiting already.

## Test

`PackTest.aPackThatCannotBeSalvagedIsNotTriedWithoutPause`, which failed before.

## Cost

Such a pack's next repair may be 30 s away.
