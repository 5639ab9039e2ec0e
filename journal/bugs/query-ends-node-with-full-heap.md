# A query that filled the heap could end its node

## How it showed

In the reproduction of [out-of-memory-wedges-node](out-of-memory-wedges-node.md), 21 attempts at wide queries exhausted heaps of 160 to 200 MB, and one of them ended its node. It takes only the read token.

## Cause

A question went on until the JVM's error, which strikes whichever thread allocates next. If that is a task which is not repeated, the node exits.

## Fix

As for [uploads](upload-ends-node-with-full-heap.md), the node holds a reserve softly (`HeapBrake`). Every worker looks at it at its safe points, and fails with the same error if it is gone and the heap is still nearly full after a collection.
A worker that fills the reserve too between two safe points can still end the node, which is then restarted.

## Test

`HeapBrakeTest`, in a JVM with `-XX:+ExitOnOutOfMemoryError`.

## Cost

A 32nd of the heap, at most 16 MiB. A question that only just fitted may now be `failed`, which is not final. Not timed.

## Review

One node with four workers took six payments runs of 512 processes and 2 million events at once, with heaps of 2,457 and of 1,000 MB. All 32 questions of each were decided, and the brake never acted.
