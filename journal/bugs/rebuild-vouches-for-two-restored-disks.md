# A rebuild took two restored disks for proof that nothing followed

## Who found it

An independent test of the fixes.

## How it showed

Of three nodes with an outside ZooKeeper, two were copied, and so was ZooKeeper. A run was stored, the third node was paused, and two more runs were acknowledged. The copies were put back, with a reboot.
`cluster rebuild` exited with 0, "with every acknowledged call", and the last run got 404.

## Cause

A rebuild knew a restored disk only by its missing `heard` file. A folder that is restored whole has that file, so it counted as a witness that no later block was confirmed.

## Fix

Each confirmed block was on two disks. The rebuild takes the newest block that it knows to be confirmed: one that another follows, or that a node has heard of. If fewer than two disks reach it, some disk has lost it,
and nothing tells which. So no disk without it is a witness, and the rebuild exits with 2 and names them. The first case now does so on real nodes, and its control, in which the two only reboot, still exits with 0 and has all four runs.

Restores that leave no such trace, and a leader's start, are [still open](two-restored-disks-leave-no-trace.md).

## Test

`RestoredHoldersTest.aConfirmedBlockOnOneDiskAloneNeedsForce` fails without the fix: for two old disks among three nodes and among six, and for an old and a blank one.
That class also shows that one restored holder, or one that was down, needs no `--force`.

## Cost

A rebuild asks each disk once more. It needs `--force` if, besides the keepers' folders, one holder's disk is lost or old while a second holder was behind, though the third may have every call.
