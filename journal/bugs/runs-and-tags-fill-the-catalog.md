# Runs and their tags can fill the catalog's heap

Status: open

## How it showed

About 110 tiny runs, each uploaded 20 times with another tag of 6 KB, exhausted a node with a heap of 64 MB. No upload was refused before. It takes the write token.

## Cause

One run's tags, batches and ad-hoc queries are bounded, and so are all queries and suites. All runs together are not: each takes 2.1 KB of every ZooKeeper server's heap, and up to 128 KiB for its tags.
The anti-entropy scan, which failed first, also reads records by their number and not by their size.

## Fix

None yet, and none was tried. A fixed quota that allows the 600 MiB of 14 nights of 20,000 runs protects no smaller heap, and refuses a larger cluster that is sound.
So the quota must follow the heaps of a majority of the ZooKeeper servers, which no node knows of the others, and must count what is stored already. That takes a new record and a new protocol.

Until then, [size the heap](../../docs/operations.md) for the runs that are kept. A server whose heap is full needs a larger one before runs can be deleted.

## Test

`open-bugs/runs-and-tags-fill-the-catalog`, which is expected to fail.

## Cost

None.
