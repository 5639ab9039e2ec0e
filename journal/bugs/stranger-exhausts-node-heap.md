# A stranger with no token exhausted a node's heap

## How it showed

2,600 connections asked for a file of the page and read nothing. A heap of 1 GiB ran out, threads died, and the process stayed up and answered nothing.

## Cause

Each call held its own copy of the file, and nothing bounded calls without a token. Headers, and Jetty's table of them for each connection, could do the same, as could large answers to the read token.
For the threads, see [out-of-memory-wedges-node](out-of-memory-wedges-node.md).

## Fix

- The page's files, plain and compressed, and `openapi.json` are each held once. The table of headers is off, and a request may have 100.
- `GuardedConnector` allows one connection without a token for each 2 MiB of heap, or 256 KiB without TLS. Beyond that it closes the oldest that has had a second, so probes and callers with a token get in.
- `CallerMemory` bounds the bodies and answers under way, for the read token and for the others apart. Beyond it the answer is 503.
- Eight calls at once may hold all of a run's records, and a wait for a long query counts as several.

## Test

`GreedyCallersTest`, on a real node with a heap of 128 MiB.

## Cost

Under a flood of connections a newcomer waits in the system's queue. With a heap of 1 GiB and 15,000 hostile connections in 30 s, `/healthz` took under 2 s six times and 6.5 s once,
and every upload was acknowledged. A client whose handshake then takes over a second may be closed, and must try again.
Readers that hoard large answers cause 503 for other readers of answers over 16 KiB. Speed was not measured.

## Review

On three nodes with 1 GiB, 3,500 readers at once of 500 long queries did no harm. Requests for their proofs did: [waiting-proofs-fill-heap](waiting-proofs-fill-heap.md).
The new limit on describing runs let eight slow readers stop it for all: [slow-readers-shut-out-others](slow-readers-shut-out-others.md). Both are mended.

Floods of up to 15,000 connections were then sent to a node with 300 MB, with and without TLS: for pages, `/openapi.json` and `/metrics`, with endless headers, and with bodies that never came.
So were 2,500 reads at once of a suite of 480 KB, and 1,500 queries and plans. Two things broke, and are mended: [connections-escape-their-bound](connections-escape-their-bound.md).
