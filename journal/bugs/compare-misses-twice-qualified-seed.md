# `compare` did not pair a run named `RUN@BATCH@BATCH`

## Who found it

An independent test of the fixes.

## How it showed

A failing `seed@pr` was pinned, and its batch deleted. The fixed run became `seed@pr@pr`, and `compare` called the seed missing.

## Cause

The fix of [pinned-run-blocks-new-batch](pinned-run-blocks-new-batch.md) brought such names, and `BatchComparison` took `@BATCH` off only once.

## Fix

It takes all of them off.

## Test

`RunIdentityTest.theRunsThatPinsKeepOfEarlierBatchesAreNotInANewOnesWay`, which gets "0 seeds in both" without the fix.

## Cost

None. A name so long that its end gave way to a hash is still paired only by its tags.
