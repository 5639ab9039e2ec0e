# blank-node-is-ready-before-a-member-has-spoken

Status: fixed in part, and open

## How it showed

Once, with real nodes under load, in [the recipe](../recipes.md) by which a cluster of one gets two blank nodes. The node with the runs joined the new catalog, and had recorded the loss 0.7 s later.
A blank node became ready 0.8 s after that, and closed after another 0.5 s. Meanwhile it said 404 for two acknowledged runs and a batch. Nothing was lost.

## Cause

A node looked for a loss early in its binding, and then waited for other nodes, for up to seconds. Nor does it wait for members that have not yet compared their disks with the catalog.

## Fix

It now looks again after that wait. The second cause is left, and no fix has been tried. Unlike [blank-nodes-pass-for-a-new-cluster](blank-nodes-pass-for-a-new-cluster.md), it seems possible: while the catalog has never stored a run, a node could wait until each member has enrolled or recorded a loss.
Nodes of older versions do neither, so the wait needs a limit.

## Test

`AbsentNodesTest.aNodeThatHearsOfTheLossWhileItWaitsForOthersIsNotReadyEvenForAMoment`. For what is left, `OpenBugsTest.blankNodesWaitForAMemberThatHasNotYetReadItsDisk`, expected to fail.

## Cost

None.
