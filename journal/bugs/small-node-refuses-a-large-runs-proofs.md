# A small node refuses a large run's proofs

## Who found it

The fix of [the search that ended small nodes](search-of-large-run-kills-small-nodes.md).

## How it showed

A node with a heap of 2 GB checked a run of 300 MB, and gave its proofs. One with 256 MB answered 503 to the same call, though every node is to answer every call (P55).

## Cause

The node that is asked computes proofs and diagrams, and `TraceLoader` refuses a run that is too large for it.

## Fix

Open. None was tried, for lack of time. To try: pass the call on to a node that is large enough.

## Test

`open-bugs/small-node-refuses-a-large-runs-proofs`, which is expected to fail.

## Cost

None.
