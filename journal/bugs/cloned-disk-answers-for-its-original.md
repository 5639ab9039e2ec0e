# A cloned disk answered for the holder that it was copied from

## Who found it

A review of the source.

## How it showed

On simulated nodes. A new node began on a copy of a holder's disk, and ran beside it. With that holder and a second away, a rebuild's survey lacked the last block and had no doubt.

## Cause

A disk answers for every id that it has run under, so that nodes may be renamed.

## Fix

It gives up a former id as soon as another member answers under it, with blocks. A clone that never ran beside its original can't be told from that holder's old disk.

## Test

`DiskRecoveryTest.aCloneThatHasRunBesideAHolderDoesNotAnswerForIt`, which failed before.

## Cost

One call a second to a member that has this disk's former id and no blocks.
