# blank-node-is-ready-before-a-member-has-spoken

## How it showed

Once, with real nodes under load, in [the recipe](../recipes.md) by which a cluster of one gets two blank nodes. The node with the runs joined the new catalog, and had recorded the loss 0.7 s later.
A blank node became ready 0.8 s after that, and closed after another 0.5 s. Meanwhile it said 404 for two acknowledged runs and a batch. Nothing was lost.

## Cause

- A node looked for a loss early in its binding, and then waited for other nodes, for up to seconds.
- It did not wait for members that had not yet held their disks against the catalog.
- After its binding it caught up and warmed up, and then became ready whatever it had learnt meanwhile.

## Fix

It looks again after that wait, and once more just before it is first ready. While the catalog has never stored a run, it waits until each member has enrolled or a loss is recorded (`RosterCopy.awaitMembers`).
After 5 s it asks those that are left. One whose disk is blank, or that is of an older version, holds nobody up. Any other does, for as long as it is a member.
A node that joins later is the case of [blank-nodes-pass-for-a-new-cluster](blank-nodes-pass-for-a-new-cluster.md), and so is one of an older version, which never tells.

## Test

`AbsentNodesTest`: `aNodeThatHearsOfTheLossWhileItWaitsForOthersIsNotReadyEvenForAMoment`, `blankNodesWaitForAMemberThatHasNotYetReadItsDisk` (an expected failure before) and `aMemberThatIsStuckHoldsUpBlankNodesOnlyIfItsDiskRemembers`.
The last look, in `Node.catchUp`, has no test of its own. Only the recipe passes through it with a loss.

## Cost

The nodes of a new cluster wait for each other's enrolment (not measured), and 5 s for a member that is stuck or older. New is the call `/peer/untold`.

## Review

In simulation, two nodes of a new cluster started beside a member that never enrolled. That was paused or killed within their first 6 s, or was of an older version, 20 histories each.
Both were ready at most 8 s later. By reading, nodes enrol before they wait, so they can't wait for each other. `AbsentNodesTest` passed on eight other seeds.
