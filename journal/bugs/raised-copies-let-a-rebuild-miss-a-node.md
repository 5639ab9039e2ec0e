# A rebuild went without the only copies if `--copies` was raised as the catalog was lost

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): nothing is merged, and a catalog that went back serves nothing. This file is about 2.1.
Its state then: fixed, but [open](#still-open) if the upgrade itself raises the copies. WRONG until the next rebuild, and it loses nothing.

## How it showed

A tester of [an earlier fix](late-nodes-runs-are-not-missed-after-a-rebuild.md#review) found it, on real nodes. A cluster with `--copies 1` lost its catalog, was started without that flag, and was rebuilt before one node had joined. That node's failing runs were 404, and the gate exited with 0. A second rebuild brought them back.

## Cause

The rebuild went by the copies that are wanted now.

## Fix

Each node says in the roster with how few copies its runs may be stored, and `Roster.mayHaveOnlyCopies` goes by the fewest of the absent nodes. So do a drain, and the wait for other disks after a restore.
The number falls with the copies that are wanted. It rises once the catalog has every run on that disk with more replicas, and no acknowledged run is set aside there.

## Test

`AbsentNodesTest.norIfTheCopiesAreRaisedAsTheCatalogIsLostOrRestored` fails without the fix, for a lost and for a restored catalog. `butItDoesOnceTheRunsHaveGotTheirCopies` shows that the wait ends.
They replace a test in `OpenBugsTest` that only asked a roster, and rebuilt nothing.

On two real nodes the first case now exits with 4 and names the node, whose run gets 503. With that node the rebuild brought back all eight runs, and a minute later both nodes had said that they have two copies.

## Cost

About 35 bytes a node in the roster, which older nodes ignore. After `--copies` is raised, each node reads its runs' records once a minute, up to the first that lacks copies.
A machine that is lost for good before it has said that its runs have theirs takes `cluster rebuild --force`, as with `--copies 1`.

## Still open

The old gap is left where no disk that is up has heard the number: if an earlier version stored the runs and the upgrade itself raises the copies, or, by reading, for up to a minute after they were lowered.
`AbsentNodesTest.norIfTheUpgradeItselfRaisesThem` shows the first with a roster that tells no copies, and is expected to fail. It also asserts that a rebuild with that node brings the run back.

Nothing was built for it. An earlier version's roster is the same whatever the copies were. To take an untold number for 1 would make a rebuild refuse a sound cluster that lacks one node which has not been upgraded.
To guess from the manifests of the nodes that are up would be a new rule for every rebuild, and was not tried.

## Review

By a tester who did not write it, on three to five real nodes of one machine. The first case exits with 4 and names the node, and with that all 20 runs came back.
A rebuild without one node needed no `--force` after a rolling upgrade from 2.0 and `2728ba34`, after a drain and a rise from 1 copy to 3, and when 3 became 5 as the catalog was lost. Once they had their five, it went without two.
After the rise from 1 the roster said so a minute later than the runs had their copies. The tests were only read.
