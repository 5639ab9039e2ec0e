# A batch's deletion took a run that an older node had acknowledged again

Status: open in one narrow form, and otherwise fixed. LOST DATA.

## How it showed

A tester of upgrades found it, on real nodes and with no fault. A batch of 401 runs was being deleted through an upgraded node. A client saw that the batch was no longer listed, and that its first run was 404.
Only then did it send the last run again, through a node of 2.0 or 1.0, and got 200. The deletion took that run all the same.

[The journal had excused that](older-nodes-repeat-goes-with-a-half-deleted-batch.md), as a call that overlaps the deletion and so may count as the earlier. That was wrong: it was sent after the deletion had been seen to hold.

## Cause

A deletion spared only the runs with a later call's mark, and an older node leaves none. If the cluster's clock has not ticked since the run's last upload, such a node writes nothing at all to the catalog.

## Fix

While an older node may be a member, the transaction that decides the deletion also moves the clock by one step. So each later repeat must write its run's record, with a later clock and without tokens.
The decision has that reading (`laterFrom`), and whoever does the deletion spares such a run (`BatchDeletionTable.renewedByOlderVersion`). A record that an older node has only moved keeps its clock, and goes.

Nothing shows for which batch the run came again. So it stays in this one, the deletion is answered 503, and the batch gets the rejection `unfinished-deletion`, unless an upgraded node has had an upload for it meanwhile.
The same call, sent again, does not take the run. A new deletion does.

Still open, and nothing was built for it:

- No older node is a member when the deletion is decided, one starts before it ends, and that node acknowledges a run within the tick of its last upload, which is a minute at most. That run is still deleted.
  To move the clock with every deletion would prevent that. But each step makes the nodes wait anew for the next tick, so a cluster that deletes a batch every minute would stop expiring anything.
- By reading, 1.0 writes nothing for a repeat of a pinned run either. Such a run is kept, but if it is also in another batch, it leaves this one.

## Test

In `WholeBatchDeletionTest`, `aRunThatAnOlderNodeHasAcknowledgedSinceStaysAndItsBatchDoesNotPass` and `soItDoesIfAnotherNodeFinishesButWhatAnOlderNodeHasOnlyMovedGoes` failed without the fix. `alsoIfThatNodeHasJoinedOnlyAfterTheDecision` is expected to fail.
The first case was run again on real nodes with disks, beside 2.0 and beside 1.0. The run stayed, a second deletion removed the batch, and deletions that nothing overtook were answered 200.

## Cost

A night that is sent again through an older node while it is being deleted does not pass until it is deleted and sent once more.
Beside an older node, each deletion of a batch adds 100 ms to the cluster's clock and puts off its next tick, so retention can be late during an upgrade, or early if there are over ten such deletions a second.
A decision has one more field, which earlier versions ignore, and a deletion makes three more reads.

## Review

Read, and run on real nodes beside 2.0. The first case now keeps its run. So does one in which the deleting node is killed just after the repeat, and started again: the batch has the run and `unfinished-deletion`.

One more form is open, and showed in two of two tries. After the older node's repeat, and before the deletion reaches that run, an upgraded node stores it for another batch. The record then has tokens again, so the deletion takes it out of the first batch, and is answered 200.
Its logs stay, but that night has no rejection, and passed with one good run. Without the second upload it failed, as it should. Neither 1.0 nor a bucket was tried.

The review's case, in which an upgraded node then stores the run for another batch, is open too, and nothing was built for it. `WholeBatchDeletionTest.orIfThisVersionHasThenStoredTheRunElsewhere` is expected to fail.
