# A node passed an upload to a smaller peer, and rejected it

## How it showed

After a node with a small heap had joined, a third of the uploads of one sound run to a large node got 422 `too_large`.

## Cause

A node lowers the limit on memory to its own, and `UploadRouter` returned a peer's rejection as final. The small node also rejected what was sent to it directly.

## Fix

A worker validates for itself whatever a peer has rejected, which also covers peers with other options or of an earlier version. A run that is too large goes to the nodes
with [higher limits](absent-large-node-rejects-run.md). If those are busy the answer is 503. Up to four peers of an earlier version are tried too.

## Test

`SmallHeapTest.aRunThatFitsSomeNodeIsAcknowledgedWhicheverNodeTakesIt`.

## Cost

A bad upload that was passed on is validated twice, or three times.

## Review

Old and silent peers were left out, and a draining node still relayed an old peer's rejection. Those are mended (`UnequalPeersTest`). So is [absent-large-node-rejects-run](absent-large-node-rejects-run.md).
A node with 130 MB was given a query on a run that did not fit it, and ran out of heap. The query was answered all the same.
