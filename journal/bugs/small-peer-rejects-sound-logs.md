# A node passed an upload to a smaller peer, and rejected it

## How it showed

After a node with a small heap had joined, a third of the uploads of one sound run to a large node got 422 `too_large`.

## Cause

A node lowers the limit on memory to its own, and `UploadRouter` returned a peer's rejection as final. The small node also rejected what was sent to it directly.

## Fix

A worker validates for itself whatever a peer has rejected, which also covers peers with other options or of an earlier version. If a run lacks only memory, the node asks up to 64 peers
for theirs, and passes it to the one with most. If that one is busy the answer is 503. A peer that is down, or of an earlier version, is not counted.

## Test

`SmallHeapTest.aRunThatFitsSomeNodeIsAcknowledgedWhicheverNodeTakesIt`.

## Cost

A bad upload that was passed on is validated twice, or three times. There is a new call between nodes, `GET /peer/memory`.
