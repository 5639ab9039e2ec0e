# One coarse span hid an exactly timed overlap

## Who found it

An independent test of the fixes.

## How it showed

`check` exited 0 where 3.0 exited 1.

## Cause

The first fix of [otlp-coarse-times-taken-as-exact](otlp-coarse-times-taken-as-exact.md) reordered a whole process by its coarsest tick.

## Fix

That tick only raises doubts, and only for points that may be rounded.

## Test

`OtlpImporterTest.oneCoarseSpanLeavesTheExactOnesAlone`.

## Cost

None.
