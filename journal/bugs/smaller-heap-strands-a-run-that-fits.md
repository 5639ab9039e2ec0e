# After a restart with less heap, a run that fitted was never checked again

## Who found it

An independent test of the jobs' fixes.

## How it showed

A run with 100 MB of strings was stored with a heap of 512 MB. With 384 MB its checks stayed `running`, though they had taken a second.

## Cause

[The new limit](search-of-large-run-kills-small-nodes.md) went by what reading had counted, which is three times a string's size.

## Fix

A node refuses only what surely does not fit: the trace's size, or a third of that count. Optional work still goes by the whole count.

## Test

`TraceLoaderTest.aRunBeyondTheHeapIsNotReadButOneBeyondALoweredOptionIs`, whose bound moved with it.

## Cost

A run between the two bounds can fill the heap of a node that is asked for its proofs, as under 3.0.
