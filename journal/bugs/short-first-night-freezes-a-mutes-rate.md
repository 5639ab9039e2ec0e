# A half-sent night set a mute's rate for good

## Who found it

An independent test of the gate's fixes.

## How it showed

A muted bug reached a line in a shard of 2 runs, both failing. Whole nights then had 2 of 40, and one with 40 of 40 passed.

## Cause

The first night's rate counted though that night was short. Since [it is stored](first-night-of-a-mute-is-forgotten.md), not even the night's other shards lowered it.

## Fix

The lowest rate up to the first whole night counts, and it is stored only then.

## Test

`RegressionsTest.aShortNightDoesNotSettleTheRateOfAMute`.

## Cost

None.
