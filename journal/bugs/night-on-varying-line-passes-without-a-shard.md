# A night on a line of varying size passed without a shard

## Who found it

An independent test of what 4.0 had admitted.

## How it showed

After nights of 40, 39 and 40 runs, one of 36 that declared no size passed.

## Cause

Any difference in size lowered the bound to nine tenths of the largest.

## Fix

It is also short below the smallest of the last seven whole nights.

## Test

`AllowancesTest.aNightThatDeclaresNoSizeIsShortBelowTheSmallestRecentOne`.

## Cost

A line whose size varies must declare it. Short nights don't count, so the bound only rises otherwise.
