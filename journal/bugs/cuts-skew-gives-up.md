# `cuts --skew` refused any large run, and blamed the budget

## How it showed

A run of 128 processes with 268,801 cuts under `--skew 0` ended at once with "the budget ran out after 1 cuts".

## Cause

Since `23d3de4f` it projected the ticks away, which can take an edge for each event and process, and gave up on that estimate.

## Fix

`SkewEdges` is back. It makes only the edges that no others imply, and the limit of 32 million is on those. Beyond it, the message says so.

## Test

`CutsCommandTest.aLargeRunWithDistinctTimestampsHasOneCutForEachUnderNoSkew`. `BoundedSkewTest` holds the counts against brute force.

## Cost

55 lines.

## Review

`cuts --skew` was held against a separate brute force on 333 random runs of 2 to 5 processes and 8 to 34 events, with messages, and with equal, missing, fractional and
backward timestamps. The counts were the same in 288, and both found the skew impossible in the other 45. Large runs and the limit on edges were not tried.
