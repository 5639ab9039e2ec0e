# Two disks go back, and the third has missed all that they lose

## Who found it

An independent test of the fixes, beside [a case that is fixed](rebuild-vouches-for-two-restored-disks.md).

## How it showed

One node of three was paused, and the others acknowledged a run. Then both were rebooted on earlier copies of their whole folders, or one on a copy and one on an empty folder. The cluster served at once, and the run got 404 (P105).
If the `keeper` folders are lost too, a rebuild exits with 0 without that run (P106).

## Cause

Only those two disks and their machines' memory knew of the run.

## Fix

**Open, and no full fix is possible.** Let the third node stop, and the others be copied later, at time T. Each history on the left leaves the same bytes on all disks, and in all memories, as the one on the right.

| loses a run | loses nothing, and must need no `--force` |
| --- | --- |
| a run after T; both copies are put back | both machines lose power at T (P80) |
| a run after T; one copy and an empty folder | the same, and one disk is replaced (P80) |
| a run after T; both copies, without the `keeper` folders | the same power cut, and the `keeper` folders are lost: the ordinary rebuild |

So any rule that refuses the left refuses the right. The rebuild's rule does not apply: two disks have the newest block that anybody knows of.

If the copies are older than the third node's last confirmed block, that block is on one disk alone, and a rebuild refuses. A leader's start does not, if the third keeper supplies that head. The same disks are left if one was restored
and the other only lagged, and P80 has such a cluster recover by itself. So the rule was not put there.

Inode numbers and waiting [don't help](old-keepers-serve-past-a-change-of-holders.md). Only a further witness does: the tester saw the cluster stop with a fourth node, and with a bucket.

## Test

`open-bugs/two-restored-disks-leave-no-trace` plays the table's three rows, and is expected to fail.

## Cost

None.

## Fixed in 4.0

Clients carry [receipts](../receipts.md), so one that had a lost call acknowledged gets 412, and `cutcheck` exits with 4. With no receipt the case is part of the fault model in `docs/promises.md`.
`ReceiptsTest` has it in place of the open bug's script. It costs each write one more barrier.
