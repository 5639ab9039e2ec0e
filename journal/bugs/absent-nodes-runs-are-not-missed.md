# absent-nodes-runs-are-not-missed

Status: open

## How it showed

On disks, after the catalog was lost, a node that held no runs was ready with the empty catalog, and a rebuild reported no failure while all holders of a run were down.
After a restore, a drain released nodes that were down and had the only copies of a later run.

## Cause

Only a node's own disk says that the catalog lacks something.

## Fix

None yet, and none was attempted. To a blank node a lost catalog looks like a new one. Nodes that the manifests name could be waited for, but that would also hold up the rebuild or drain
that follows their destruction. The files stay, and a rebuild adopts them once their nodes are back.

## Test

`OpenBugsTest.aNodeThatHoldsNoRunsAwaitsTheRebuildToo`, `aRebuildNoticesThatNodesAreDown` and `aDrainDoesNotReleaseNodesThatAreDownWithRunsThatARestoreHasLost`, expected to fail.

## Cost

None.
