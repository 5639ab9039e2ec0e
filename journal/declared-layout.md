# Counting copies against what was declared

## The problem

Whether two copies lay far enough apart was judged by the members that were up. So whatever was left took itself for the whole cluster. Three patches each covered a part:
`KnownMachines` remembered three hosts and three kernels, `AcknowledgingCatalog` asked before and after a client's command, and `Repacker` looked for zones in the nodes' rows.
A zone that was left alone still took runs. A machine still recorded [drains, expiry and repair](bugs/lone-machine-records-a-drain.md). And a node went by its own list of members, which may lag behind the leader's.

## The design

- **The fact** is each worker's row: its machine, host and zone, until it joins from elsewhere or is drained. `Layout` is a sample of at most four such rows, kept in the same transaction, since every upload reads it.
- **The rule** is `Layout.isSpannedBy`. The store applies it to the replicas that have confirmed a file. The leader's `LayoutGuard` applies it to the holders that have synced a block, and answers only then.
- While the members can't span it, the leader refuses commands and holds back background work. Blocks go on, with only ticks, members and what a starting node says of itself.
- A command is judged by the layout that it leaves. So the drain of all absent places passes, and needs no case of its own.
- After a block in one place, commands wait until holders in two places have the whole chain.

## Options

None was timed. The upload path reads one more small row, and the leader two for each command.

| option | why not |
| --- | --- |
| The archive confirms no block in one place | A block is chosen before it is confirmed, so the `Leave` of the others would stand before the drain for ever. No leader could start, and reads would stop |
| A flag that lists all machines | It must be edited on every node when one comes or goes, and 3.1's command lines lack it |
| A new command, `cluster retire` | The manual already said to drain. A second word for giving a node up would need its own rules for files and keepers |
| Zones by the members, as in 3.1 | It keeps a cluster of two zones writing without one, and loses those runs with the other. Three zones give both |

## A node's machine

The boot id tells it in Docker and Kubernetes. LXC and systemd-nspawn mount a random one over it, which shows in `/proc/self/mountinfo`. Counting all such nodes as one machine would make a cluster of them a single machine, with no protection.
Counting each as its own was the bug. So such a node must state `--machine`. Neither LXC nor nspawn was run. Virtual machines can't be told from hardware of their own, and the manual says to name their host.

A boot id changes with a reboot. If the cluster has only one, and a node returns under its host name with another, all rows follow. Otherwise a node that stays down would pass for a second machine.
A machine that changes both its boot id and its names looks just like a second one, and now counts as that: the 503 names the nodes to drain.

## What is left

- A block that was under way when the others fell silent is applied, so reads may show a change that got 503.
- A new leader does not know that earlier blocks were in one place. If it takes over just as a second place returns, it may answer before that holder has fetched them.
- A zone whose disks all refuse a block is excused, as in 3.1, or nothing could be deleted to relieve it.
- A machine is declared only once one of its nodes has joined. `cluster init` waits for most keepers, so start all machines first.

## A side effect

Fewer commands at the start gave the simulated histories other random numbers, and seed 4 of `RepairShareTest` then missed its bound of 88 s by under a second. Seeds 5 to 99 passed, and 13 others of the first 14 took 70 to 84 s.
`RepairThrottle` looked at its debt four times a second, and on a node that is never idle that delay came on top of each yield. It now wakes when the debt is paid. The test is unchanged, and its margin is still thin.
