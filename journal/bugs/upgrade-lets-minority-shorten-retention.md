# Nodes that had left under 3.0 did not hold the retention up

## Who found it

An independent test of the fixes.

## How it showed

After the upgrade, three keepers lowered it for workers that were down.

## Cause

The fix of [minority-shortens-retention](minority-shortens-retention.md) took a missing time of leaving for long ago.

## Fix

Such a node counts until it returns or is drained.

## Test

`OutcomesTest.aNodeThatLeftAtAnUnknownTimeStillHoldsTheRetentionUp`.

## Cost

To lower the retention, drain the nodes that went for good under 3.0.
