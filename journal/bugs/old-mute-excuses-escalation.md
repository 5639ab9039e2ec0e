# A mute of 2.1 took its rate from the escalation

## Who found it

An independent test of what the release had admitted.

## How it showed

A mute that was set at 2 runs of 40 excused 30 of 40, once the first batch was gone.

## Cause

The upgrade fell back on the batches after the mute.

## Fix

Only batches from before it count. Without any, it excuses nothing. Where 3.0 has already stored such a rate, nothing tells it from a true one.

## Test

`RegressionsTest.aMuteWithoutARateTakesNoneFromLaterBatches`, which fails on 3.0.

## Cost

Such an issue must be muted again.
