# A node that keeps its session believes a replaced catalog until it has compared its disk

Status: open. WRONG for a second, and for as long as the node takes to read its manifests. Nothing is lost.

## How it showed

In simulation. A ZooKeeper server's tree [is replaced](healed-split-hides-its-runs.md), and its clients keep their sessions. At first, a batch is shown without a run that only the old tree had.

It takes a catalog that an earlier version has split, whose other half gave that answer before too; or most servers replaced by empty ones, beside one that lagged, before the sessions have ended.

## Cause

To a client this is a new connection, as after any election, and `CatalogComparison` then runs in the background.

## Fix

None was built, though two are possible. Nodes could refuse after each new connection until enough disks are compared, which stops a sound cluster after every election for as long as that takes.
Or the servers, which know of both cases, could end all sessions, so that each node binds again. That takes more of ZooKeeper's internals.

## Test

`ReplacedTreeTest.notEvenInTheFirstMoment`, expected to fail.

## Cost

None.
