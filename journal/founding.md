# Founding a cluster

## The problem

Keepers that have lost their disks see just what they see at a first start. 3.0 and 3.1 guessed: blank nodes answered from empty rows, and the first write founded a cluster.
So a failed batch [passed](bugs/blank-nodes-found-a-second-cluster.md). Three mechanisms narrowed the window, and none could close it:

| mechanism | guessed |
| --- | --- |
| `Reminders`: a node that got no answer called the keepers' last addresses, five times a second | that blank keepers at those addresses were its own |
| `Affiliation`: each node noted its ZooKeeper servers, and stopped another cluster that it found at most of them | that a cluster at the same addresses was a mistake |
| a cluster that had run for less than a day gave way to a rival, on `--force` | which of two clusters was wanted |

## The decision

The operator says it, with `cutcheck cluster init`, as in CockroachDB. The three are deleted. A flag, as etcd has, would stay in the unit file and be there after the loss too.

| question | chosen | why not otherwise |
| --- | --- | --- |
| what `init` leaves behind | block 1, and nothing else. It is a request in the leader's queue, and ends with its caller | a stored permission could outlive the cluster |
| a majority of the keepers | blank ZooKeeper servers used to wait for all. Now a majority starts while one of them is being asked by `init`, once it has run for 15 s. The catalog's leader gives the rest two session timeouts more | without those waits, an `init` beside a keeper that has data and is still starting would race with it |
| `init` at a node that is no keeper | waits for all keepers | that node has no session yet, through which to tell them |
| a node that is its own only keeper | founds at its first write, as before | founded at its start, a node on an emptied disk could not be restored from a backup. `--await-init` turns it off, and `cluster up` gives that for two nodes, and whenever the folder has had a cluster |
| blank nodes that have stopped for another's data | `init` asks all members again | otherwise, removing the stray node would not be enough, and the way out would be `rebuild --force` |
| the chart | a plain Job, rendered only at an install | with `--wait`, a post-install hook runs only once the pods are ready, which is never |
| `cluster up` | `cluster.json` says `unfounded` until one `up` has succeeded | a first `up` that fails for a mistyped flag has written that file too |

## What stays

- All members and the bucket are asked before block 1, and any position, block or run of another catalog refuses it.
- `ForeignStores`, by which `init` and a rebuild exit with 2 beside another catalog's runs.
- `FormerClusters`. It is a stored row, by which a forced rebuild takes disks over. That needs no guess.
- A way back from an `init` that was a mistake. The first cluster's nodes may have become holders of the second one's archive, which may be the longer. So of several archives, `--force` takes the backup's, or else one whose runs are on a disk.

## What it costs

After a mistaken `init`, the first cluster's nodes no longer stop the second. They stay not ready, and keep their runs. And `rebuild --force --backup` no longer ends a serving cluster: its nodes must be stopped and emptied first.

## Found on the way

Keepers no longer follow a blank leader, so they heard of the new cluster half a second after its first blocks. A crash in between left holders that looked like restored copies, and no leader could start.
Seed 0 of `LogHistoriesTest` found it. A leader now writes no third block before all holders but one have heard of the cluster.

`late-name-displaces-running-cluster` showed again. It starts two clusters on one empty prefix, and holds back the first put of one. That used to be no claim, since nothing was founded before a write.
With `init` it is the mark of the first generation, and on a store that ignores conditions it replaced the owner's, which then refused every write. A leader whose own last block is in the bucket now puts its mark back.
The other cluster stops at the owner's block 1. The model in `trials/archive` lacks this step.

A holder's late refusal of a block outlasted the rebuild that it had caused, and stopped the rebuilt cluster once more, though that disk had been emptied. Other timing in
`RebuildTest.aNodeThatKnowsOnlyEarlierRestoresUndoesNothing` showed it. The first block of a rebuild now drops it.
