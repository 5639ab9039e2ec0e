# Keepers that were restored from before the cluster grew serve that state

## Who found it

An independent test of restores.

## How it showed

Three nodes grew to six. The first three were put back from earlier copies, and started first. An acknowledged failing run got 404, and its batch passed.

## Cause

The old block lists only the restored nodes as holders and members, so nobody is left to ask.

## Fix

**In part.** Each node keeps the newest position that it has heard in the machine's memory too. A folder that is put back without a reboot is then behind it, and the cluster stops.

**Still open:** after a reboot, in a new container or on a new machine. The three disks are then byte for byte what a power cut at the time of the copy would have left, and that must need no operator. The cluster stops once any node that
knows better appears. Inode numbers would tell a copied folder from the original. But they would miss a volume's snapshot, and stop a cluster that was only moved, so they are not used.

**No full fix is possible.** What the keepers do depends on their disks, their flags, the time and the messages that they get. After a power cut that began at the time of the copy and ended now, all four are the same.
Waiting for a while does not help, since the other nodes may stay down for longer. Waiting for the operator after every long outage would, but a power cut must need none. Only a witness outside those machines tells, as a bucket is.

## Test

`RebuildCommandTest.aWholeFolderThatIsPutBackWithoutARebootIsNotServed`.

## Cost

One small file for each node in `/dev/shm`, written every 5 s. A cluster that is put back as a whole on running machines needs `rebuild --force`.

## Fixed in 4.0

Clients carry [receipts](../receipts.md), so one that had a lost call acknowledged gets 412, and `cutcheck` exits with 4. With no receipt the case is part of the fault model in `docs/promises.md`.
`ReceiptsTest` has it in place of the open bug's script. It costs each write one more barrier.
