# A small node rehearsed a large run, and exited at every start

## Who found it

An independent test of the cluster, on real nodes.

## How it showed

A keeper with a heap of 384 MB was restarted while a larger node checked a run that only it could hold. It exited with 4, six times in 70 s.

## Cause

`WarmUp` took any large job of a peer, and an exhausted heap ended its thread.

## Fix

That of [the search](search-of-large-run-kills-small-nodes.md).

## Test

`TraceLoaderTest` has the two bounds. On real nodes a search, a restart, a proof and a drain each exhausted a heap before the fix, and none after it.

## Cost

Such a node starts cold, unless a smaller job is under way.
