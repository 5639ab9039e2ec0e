# late-node-without-runs-deletes-its-rejections

Status: fixed

## How it showed

A tester of operations found it. Three added nodes had no runs yet, but the only notes of some rejected uploads. The `keeper` folders were lost, and a first rebuild asked for those nodes to be started.
They deleted the notes as they started, and after the second rebuild three of 60 batches passed without their rejection.

## Cause

`ReplicatedStore.bind` took a disk without runs for another cluster's if it had another catalog's mark and this catalog had runs. The cluster's own disks look like that until a rebuild is finished.
So does one that has met a blank catalog, when the real one is back.

## Fix

`RosterCopy.showsSameCluster` is asked first. The disk is the cluster's if the recorded loss names its catalog, or if its copy of the roster is of this catalog or a predecessor. It testifies before it looks, since it may be the first to show the loss.

## Test

`CallsBeforeRebuildTest.nodesWithoutRunsKeepTheirRejectionsIfTheyComeLateToTheRebuild` and `orIfTheyHaveMetABlankCatalogAndTheirOwnReturns` fail without the fix. `butNotThoseOfAnotherCluster` shows that a stray disk is treated as before.

## Cost

A few reads when such a disk is bound. No change of format.

## Review

A tester who had not written it reran the first case on six real nodes, and a longer one: the added nodes met a blank catalog, their own came back, and it was then lost twice with an unfinished rebuild each time. No rejection was lost. A stray disk was not tried.
