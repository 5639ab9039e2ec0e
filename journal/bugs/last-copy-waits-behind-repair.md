# A last copy waited behind throttled repairs

## How it showed

While an emptied node caught up, another was lost, and some runs stayed on one disk for over a minute.

## Cause

The lane was chosen by the replicas that were members, and not by those that had the files.

## Fix

A run joins the throttled lane only after its replicas have said how many of its files they have, which waits for no disk and no throttle. A node that catches up fetches only its own copies. A writer that must repair first is not throttled.

Reviews, which free the space of deleted runs, could wait in the throttle too. They now hand a run that lacks a copy to its lane.

## Test

`RepairShareTest.norDoesItWaitWhenItsOtherReplicaIsAMemberWithAnEmptyDisk` and `norWhenBothOtherReplicasAre`.

## Cost

Two more small calls for each repair; not measured. A run of which only one replica has some report or checkpoint is not throttled either.

## Review

Of five busy real nodes, two came back empty, one after the other, so that all three replicas were members. The six runs that were down to one copy had a second within 4 s.
