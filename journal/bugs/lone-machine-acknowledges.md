# A machine that was left alone acknowledged runs

## How it showed

In a review of [copies-share-one-machine](copies-share-one-machine.md). Once all nodes of the other machines had lost their sessions, an upload got 201 with every copy on one machine.
ZooKeeper goes on then if it is the operator's own, if most of its servers are on that machine, or if the other nodes have left for their disks.

## Cause

The spread of the copies was judged by the members alone.

## Fix

`KnownMachines` keeps up to three machines in the znode `/terms`, each with one of its nodes. While the workers are on one machine and another is remembered, a new run gets 503.
A machine is forgotten when others take its place, when its node has moved, or when that node is drained, which for this it need not be up for. The 503 names that command.

Zones still go by the members, since two machines of one zone survive a machine's loss. Reports and manifests do too, so that the jobs of stored runs finish.
A catalog that is rebuilt knows only the machines that it has seen since.

## Test

`SpreadTest.nothingIsAcknowledgedOnOneMachineWhileTheOthersAreAway` and `aMachineIsNotWaitedForOnceItIsDrainedOrItsNodesHaveMoved`. With real nodes, `DrainCommandTest.aMachineThatIsLeftAloneTakesRunsOnceTheOtherIsDrained`.

## Cost

A cluster of two machines takes no uploads while one is down, as was always so with one node on each.
One more field in `/terms`, written when one of those three nodes comes or goes. No further read for an upload.

## Review

In the simulated cluster, a machine whose nodes have a host name each still acknowledged alone, and a cluster's only machine refused uploads under a new name while one of its nodes was down. Both are [mended](one-machine-under-two-names.md).
