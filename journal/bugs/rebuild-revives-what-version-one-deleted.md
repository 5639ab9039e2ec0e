# A rebuild brings back what a node of an older version has deleted

Status: open. WRONG: an acknowledged deletion is undone. Nothing is lost.

## How it showed

Testers of every promise and of the operator's tools met it on real nodes, after upgrades from 1.0. Runs that 1.0 nodes had deleted came back with the next rebuild, while their files were still set aside.
So did a batch with only rejections that 2.0 had deleted. The operator's guide said so, but it was not among the known issues. While such a run's name has other logs, `cluster drain` is refused too.

## Cause

1.0 leaves no tombstone. A run that it has deleted leaves the same files and the same catalog as one that a restore has lost.

## Fix

None. Where nothing tells the two apart, a rebuild must keep the data. Where an upgraded node has [recorded that the catalog had the run](rebuild-advises-deleting-the-current-run.md), they can be told apart.
To destroy files on that record was not tried: it would be a new way to lose a run, for the sake of a deletion that can be repeated.

## Test

`OpenBugsTest.norDoesItBringThatRunBack` in `cluster/store`, which is expected to fail.

## Cost

None.
