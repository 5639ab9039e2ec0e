# Drained nodes took the only copies of an edit

## How it showed

A tester of the operator's tools found it, on five real nodes. An edit went through a node whose drain had ended. The drained nodes were destroyed and the catalog lost within a minute. The rebuild exited with 0, and the next night was asked the old version.

## Cause

A change of the shared records counted the node's own copy and any member's.

## Fix

Only the copies of nodes that stay count, as for notes (`ManifestReplicator.replicate`).

## Test

`ReplacedDisksTest.alsoIfOneOfThoseTakesACallAfterItMayGo`. It failed without the fix.

## Cost

Such a call through a draining node, or a ZooKeeper server of a large cluster, waits for two peers instead of one.

## Review

Somebody else ran the first case once more on the real programs, and it no longer shows. No other case was tried then.
Later, on five real nodes, drained ones took a pin, a deletion, a tag, an upload, a rejection, a new suite, a batch's check and, with a staying node paused, an edit (9 s).
They were destroyed at once and the catalog lost. The rebuild gave everything back. The test fails without the fix. Mutes, merges and large clusters were not tried.
