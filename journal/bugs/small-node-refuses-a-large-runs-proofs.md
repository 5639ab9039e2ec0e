# A small node refuses a large run's proofs

## Who found it

The fix of [the search that ended small nodes](search-of-large-run-kills-small-nodes.md).

## How it showed

A node with a heap of 2 GB checked a run of 300 MB, and gave its proofs. One with 256 MB answered 503 to the same call, though every node is to answer every call (P55).

## Cause

The node that is asked computes proofs and diagrams, and `TraceLoader` refuses a run that is too large for it.

## Fix

`LargeRunFilter` passes such a read on to a node whose announced memory is enough, and streams its answer back. Workers can't take it: they have no port, and a client is waiting.
A `POST` of a query with `proofs=true` is a write, and is not passed on; the `GET` of that query is.

## Test

`SmallNodeTest`.

## Cost

One more read of the catalog for each such call.

