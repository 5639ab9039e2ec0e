# A rebuild dropped a block that the bucket listed, and then denied

## Who found it

An independent test of restores.

## How it showed

The bucket answered 404 for its newest block during a rebuild. The rebuild said "with every acknowledged call", a failing run was gone, and its batch passed.

## Cause

A get overruled the listing, though nothing tells which of the two is right.

## Fix

A listed block beyond the chain's end is a doubt, whatever a get says. The rebuild exits 2, and succeeds once the bucket is sound.

## Test

`BucketArchiveTest.aBlockThatIsListedAndDeniedIsDoubted`.

## Cost

A listing that makes up a later block causes a needless refusal.
