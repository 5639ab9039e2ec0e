# A bug that went from 5 runs of 20 to all 20 passed

## Who found it

An independent test of the gate.

## How it showed

The gate exited with 0, and recorded the new rate as old.

## Cause

Rates were compared as two Poisson counts, which is right only for rare failures. And no rate above a half can double.

## Fix

`Rate` uses Fisher's exact test, from Apache Commons Statistics. A rate is also far above another if it passes under half as often. A batch is held against the first nights since the last news and against the latest, so a rate can neither creep up nor return after it had mostly been fixed.

## Test

`RegressionsTest.aSurgeFailsAtAnyRate`, which fails on 3.0. So do `soDoesOneThatCreepsUp` and `andOneOfABugThatWasMostlyFixed`.

## Cost

More false alarms; [the design](../nights-by-fingerprint.md) has the figures for all its changes together.
