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
