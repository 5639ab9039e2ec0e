# A rebuild brings back what a node of an older version has deleted

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): no older node runs beside a new one. This file is about 2.1.
Its state then: open. WRONG: an acknowledged deletion is undone. Nothing is lost.

## How it showed

Testers of every promise and of the operator's tools met it on real nodes, after upgrades from 1.0. Runs that 1.0 nodes had deleted came back with the next rebuild, while their files were still set aside.
So did a batch with only rejections that 2.0 had deleted. The operator's guide said so, but it was not among the known issues. While such a run's name has other logs, `cluster drain` is refused too.

## Cause

1.0 leaves no tombstone. A run that it has deleted leaves the same files and the same catalog as one that a restore has lost.

## Fix

None; an attempt has failed. Where nothing tells the two apart, a rebuild must keep the data. That is so if only 1.0 nodes saw the run and its deletion, as in the test below.

Where an upgraded node has [recorded that the catalog had the run](rebuild-advises-deleting-the-current-run.md), there seemed to be a way. It was built: `RunImporter` left a manifest out if the catalog has that record and lacks the run, and destroyed no files.
In simulation that **lost an acknowledged run**. 1.0 deletes a run, the catalog is copied, 1.0 acknowledges the same logs again, and the copy is restored.
1.0 writes no manifest, and the disks had the logs already. So the catalog and the disks are the same as if the second upload had never come, and no rule that reads them can leave the run out in one history and bring it back in the other.
Its batch would be shown without it, and its files would go after `--retention`. The change was taken out: a deletion can be repeated.

A tombstone, written by an upgraded node that sees the run go within one session, was considered and not built. By reading it has the same fault: a rebuild adopts no logs without a manifest under a name that has a tombstone, and such are all that 1.0's second upload leaves.

Nothing was built for the batch of rejections that 2.0 has deleted. A rejection that comes back can only keep a batch from passing.

## Test

`OpenBugsTest.norDoesItBringThatRunBack` in `cluster/store`, which is expected to fail.
`MissingRunsTest.aRunComesBackThatVersionOneHasDeletedAndAcknowledgedAgain` passes, and failed with the attempt. It plays 1.0's writes to the catalog; no real 1.0 node was used.

## Cost

None.
