# absent-nodes-runs-are-not-missed

## How it showed

On disks, after the catalog was lost, a node that held no runs was ready with the empty catalog, and a rebuild reported no failure while all holders of a run were down.
After a restore, a drain released nodes that were down and had the only copies of a later run.

## Cause

Only a node's own disk said that the catalog lacks something, and nothing remembered which nodes there had been.

## Fix

The `Roster` names the nodes that may hold runs. The catalog has it, each disk has a copy (`RosterCopy`), and the two are merged in each session.

- A disk of another catalog records a loss, which closes every node until a rebuild. It does so for good if the nodes are the same as it knew, by name and address. Otherwise it may be
  a stray: it then closes only a cluster that has never stored a run, and only while it is a member.
- A rebuild fails if the holders that are down could be a majority of a run's copies, and are not just one machine of several. `--force` takes them off the roster.
- A drain waits for such nodes, unless they had said, while draining, that the catalog knows all they have. For a single one, it asks all the others.
- `AbsentHolders` takes a node off the roster once no record names it, and it or all the others have said the same in the present session.

Blank nodes still serve while no disk that remembers has joined. [Nothing can tell them](blank-nodes-pass-for-a-new-cluster.md) from a new cluster.

## Test

`AbsentNodesTest`. Three of its cases were expected failures before.

## Cost

A znode and a file, which every node reads and writes when a node joins or is released. A coordinator has each new member compare its manifests with the catalog once, and reads all records
while a holder is absent. None of that was measured. With two machines down, even a sound cluster's rebuild exits with 4 until their runs are repaired. Older nodes keep no copy, and don't close.

## Review

By reading: two machines that were gone when the cluster restarted stay on the roster even after their runs are repaired, until `rebuild --force`. That refuses only a rebuild, or the drain of a node that is down, and operations.md now says so.

That is as it must be. `AbsentNodesTest.twoThatWereGoneAtARestartHoldUpOnlyARebuildSinceTheyMayHaveALostRun` plays two histories in which the nodes that are up have the same catalog and the same runs. In one, the two absent machines have the only copies
of an acknowledged run, so a rule that took them off the roster would let a rebuild succeed without it. In both, uploads, reads and repair go on, and the rebuild names the two. One `--force` ends that.
