# A bug that faded hid a thinly spread surge

## Who found it

The journal of the gate listed it as a limit.

## How it showed

In memory: ten fingerprints went from 1 run of 100 each to 5, while an eleventh went from 40 to 2. The gate passed, muted or not.

## Cause

Only the question's total showed the surge, and that had hardly moved.

## Fix

This was the fix of 3.1. The present rule has [bands](../open-and-closed-bugs.md#bands) in its place.

A question's rarer fingerprints are also judged together: those that never had 4 runs of a night, or 16, and so on. Likewise a mute's. The groups don't depend on the batch, so more failures still can't make it pass.

## Test

`RegressionsTest.norDoesACommonerBugThatFadesMeanwhile`.

## Cost

About 0.2 more false alarms a month in the hard workload. A fading bug that is spread as thinly, and came on the same nights, still hides the surge.
