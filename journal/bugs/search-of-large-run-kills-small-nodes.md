# A search of a large run ended every small node

## Who found it

An independent test of the cluster, on real nodes.

## How it showed

Three keepers with heaps of 384 MB helped a node of 4 GB with a run that only it could hold. All three exited within 10 s.

## Cause

Only a job's owner was chosen by its memory. The scheduler grants a request for more than the node has, and `TraceLoader` read any run.

## Fix

`TraceLoader` refuses a run that was measured to be too large for the node, whoever asks: a job, a proof, a helper or a rehearsal. The last two are optional, so they need room for a check too, and end quietly if the heap runs out all the same.

## Test

`TraceLoaderTest` has the two bounds. On real nodes a search, a restart, a proof and a drain each exhausted a heap before the fix, and none after it.

## Cost

**Open (P55):** a small node answers 503 for such a run's proofs and diagrams, and does not pass the call on.
Once no node is large enough, the run's jobs wait for one. Of a run that 3.0 stored, only the trace's size is known.
