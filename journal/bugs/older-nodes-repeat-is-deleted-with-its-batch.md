# A batch's deletion took a run that an older node had acknowledged again

Status: fixed where it lost a run. Open in two narrow forms, in which a shared run only leaves the batch. LOST DATA.

## How it showed

A tester of upgrades found it, on real nodes and with no fault. A batch of 401 runs was being deleted through an upgraded node. A client saw that the batch was no longer listed, and that its first run was 404.
Only then did it send the last run again, through a node of 2.0 or 1.0, and got 200. The deletion took that run all the same.

[The journal had excused that](older-nodes-repeat-goes-with-a-half-deleted-batch.md), as a call that overlaps the deletion and so may count as the earlier. That was wrong: it was sent after the deletion had been seen to hold.

## Cause

A deletion spared only the runs with a later call's mark, and an older node leaves none. If the cluster's clock has not ticked since the run's last upload, such a node writes nothing at all to the catalog.

## Fix

While an older node may be a member, the transaction that decides the deletion also moves the clock by one step. So each later repeat must write its run's record, with a later clock and without tokens.
The decision has that reading (`laterFrom`), and whoever does the deletion spares such a run (`BatchDeletionTable.renewals`). A record that an older node has only moved keeps its clock, and goes.

Nothing shows for which batch the run came again. So it stays in this one, the deletion is answered 503, and the batch gets the rejection `unfinished-deletion`, unless an upgraded node has had an upload for it meanwhile.
The same call, sent again, does not take the run. A new deletion does.

That left a node which joins only after the decision, and a pinned run. [The second fix](#the-second-fix) has both, and has changed the step and its cost.

## Test

In `WholeBatchDeletionTest`, `aRunThatAnOlderNodeHasAcknowledgedSinceStaysAndItsBatchDoesNotPass` and `soItDoesIfAnotherNodeFinishesButWhatAnOlderNodeHasOnlyMovedGoes` failed without the fix.
The first case was run again on real nodes with disks, beside 2.0 and beside 1.0. The run stayed, a second deletion removed the batch, and deletions that nothing overtook were answered 200.

## Cost

A night that is sent again through an older node while it is being deleted does not pass until it is deleted and sent once more.
Beside an older node, each deletion of a batch adds 100 ms to the cluster's clock and puts off its next tick, so retention can be late during an upgrade, or early if there are over ten such deletions a second.
A decision has one more field, which earlier versions ignore, and a deletion makes three more reads.

## Review

Read, and run on real nodes beside 2.0. The first case now keeps its run. So does one in which the deleting node is killed just after the repeat, and started again: the batch has the run and `unfinished-deletion`.

One more form is open, and showed in two of two tries. After the older node's repeat, and before the deletion reaches that run, an upgraded node stores it for another batch. The record then has tokens again, so the deletion takes it out of the first batch, and is answered 200.
Its logs stay, but that night has no rejection, and passed with one good run. Without the second upload it failed, as it should. Neither 1.0 nor a bucket was tried.

## The second fix

All that follows was first shown on real nodes with disks, beside 2.0, but for the pinned run, which needs 1.0.

**A node that joins after the decision.** A node was killed during a deletion, started as 2.0, acknowledged the last run again, and was upgraded again. The run was deleted.
Now every decision brings the clock past that of the batch's runs, whoever is a member. For a night that has had no upload in the present tick, that is no step at all, and otherwise one of 1 ms, or a few.
To watch the members would not do: a transaction can't depend on their list, and a node can come and go while no upgraded one runs.

**The clock.** It was true that steps made it fast: 195 deletions of an empty batch in 10 s moved it by 19.5 s. Now a step is waited out before it is made (`ClusterClock.reaching`).
And steps count towards the next tick and don't put it off, so a cluster that deletes a fresh batch every minute goes on expiring.

**The review's case**, and the same two calls in the other order, in which the older node has nothing to write. A record with tokens and a clock from `laterFrom` on is now spared too, if an older version has ever written it,
or one was about at the decision, is now, or has been seen in between.

Tests: in `WholeBatchDeletionTest`, `alsoIfThatNodeHasJoinedOnlyAfterTheDecision`, `orIfThisVersionHasThenStoredTheRunElsewhere` and `whicheverOfTheTwoComesFirst`, and `ClusterClockTest`. All failed without it.
On real nodes each case now keeps its run in the batch, with the rejection. Both orders were also run beside 1.0, where 314 deletions of an empty batch did not move the clock. A bucket was not tried.

Cost: a decision first reads the records of the batch's runs, in bulk (not measured), may wait 1 ms, and has two more fields. If a run that an older version has once written is stored for another batch, or is shared and gets its pin, during the deletion,
that can get 503 though no older node is left. So can any such upload while a member has not yet told its version. The deletion must then be repeated.

## Still open

In both forms the run and its logs stay, in its other batches. It leaves the one that is being deleted, though it was acknowledged for that.

- 1.0 writes nothing for a repeat of a pinned run, whose stored clock is the largest there is. On real nodes such a shared run left the batch. When the deletion reaches it, the catalog is the same with and without the repeat, so no rule at that point can be right for both.
  To keep it always would make such a batch impossible to delete beside 1.0. To take it out in the decision's own transaction would come before the note that lets a rebuild finish the deletion, so a night could pass without its pinned failure. Neither was built.
  `WholeBatchDeletionTest.aPinnedAndSharedRunThatVersionOneHasAcknowledgedSinceStaysInTheBatch` is expected to fail.
- By reading: this version stores the run for another batch during the deletion, and within the same tick an older node that no upgraded one has seen yet acknowledges it for this one. That node writes nothing either.

## Review of the second fix

By a tester who did not write it, on real nodes with disks. Beside 2.0, both orders of the two uploads and the node that joins later each kept the run, with the rejection. Deletions that nothing overtook got 200, also amid a rolling upgrade from 2.0 and `2728ba34`.
With three nodes and `--retention 30s`, four clients sent and deleted the same nights 287 times in 55 s. Each deletion got 200, and no night a rejection. The clock gained 54.0 s in 55.5, a run expired after 35 s, and a pinned one stayed.
Neither 1.0 nor an older node with a bucket was tried.
