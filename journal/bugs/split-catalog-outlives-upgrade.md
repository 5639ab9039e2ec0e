# A catalog that an earlier version had split stayed split

## How it showed

By reading [keeper-from-before-a-rebuild-takes-over](keeper-from-before-a-rebuild-takes-over.md). Servers with different znodes all got the first mark, and so passed for one history.

## Cause

Nothing compared the trees. ZooKeeper only logs a digest that differs.

## Fix

`TreeComparison` holds each transaction's digest against the server's tree, and a server tells the result in its status. A difference counts only past the furthest position that any server had when it was first seen,
so a snapshot that was sent under load can't cause one. A follower that differs sets its folder aside if a majority agrees with the leader, and a leader does if a majority differs from it.

That takes a few seconds and a few writes, in which the odd server answers as it did before the upgrade. Servers of earlier versions count as agreeing with their leader.
So if the odd server leads during the upgrade, its tree may be the one that stays. Either tree lacks runs that the other had acknowledged: they are set aside on their disks, and a rebuild gives them back.
Where the two had given one name to different runs, the rebuild says so.

## Test

`ForeignDiskTest.aTreeThatAnEarlierVersionLeftDifferentGivesWayToTheMajority`, with real servers, and `TreeComparisonTest`.
By hand, real nodes of 54240ace were split as in [returning-keeper-splits-catalog](returning-keeper-splits-catalog.md), and upgraded. All nodes then gave the same answers, once from the odd tree, and the rebuild brought back the other's runs.
Under 2,504 uploads, a follower was emptied ten times. ZooKeeper logged eight passing differences, and no folder was set aside.

## Cost

A leader asks the others for their status every 5 s, which has one more key. Speed was not measured.

## Review

No sound server was set aside. Three real servers took 161,000 transactions that created and deleted the same parents, children and ephemeral znodes, with a snapshot every 100, while one or all were killed 14 times.
ZooKeeper logged passing differences on each. Nor was one set aside by `scripts/test-upgrade`, from 1.0 and from 54240ace.

Real nodes of 54240ace were split, with a failed run in each half, and upgraded with the odd server first, and with it last. Each tree won once. Both times the batch of the other half's run got 503 from every node, until the rebuild gave it back.
So it does not matter which tree wins. That no longer rests on a new session: see [healed-split-hides-its-runs](healed-split-hides-its-runs.md).
