# Nodes that check what they hold, or nodes and workers?

## The questions for real machines

On one machine the network costs next to nothing, and it is half of a storing node's time on real ones. So these are left open:

1. **Do the same machines decide more as nodes that check what they hold, or as the best split into nodes and workers?**
2. **What have the fixes since 4.0 cost a warm night?**

Neither needs a large leader's load. Three clusters of 31 one-core machines are the smallest in which the keepers are only a tenth, and in which the three set-ups can take turns on the same machines.

Two more follow the work on speed: **what does 4.1 decide beside 4.0, in turns, and where does the time of the full-size night go, in either set-up?** The first takes the same three clusters.
The night takes the 257 machines of [the last one](where-the-time-goes.md), since the leader's load and the tail show only at that size, and 20,000 runs need the disks of 72 nodes.

## In turns, on 93 machines

The machines and [the method](where-the-time-goes.md#method) are those of the earlier nights, with three zones. Each cluster had three keepers, and two clients that kept four runs a machine open.
Each turn began with new processes and lasted about 265 s, of which the last 115 count. Each set-up had each group of machines once, so compare within a column. All reports equalled the local ones.

| runs an hour a machine | first group | second | third | mean |
| --- | --- | --- | --- | --- |
| 4.0: 10 nodes and 21 workers | 546 | 503 | 565 | 538 |
| after the fixes, `9580c556d`: the same | 523 | 512 | 531 | 522 |
| after the fixes: 31 nodes | 530 | 494 | 540 | 521 |

**The fixes cost 3%, which is within the noise.** Nodes now left their jobs to the workers, and idled for 10% to 30%. The slowest run waited 57 s, where 4.0's waited 187 to 214.

I had expected nodes alone to win, with two ends on the network fewer. They did not: they spent more in the process. [Two likely causes](bytes-through-a-node.md) were mended: a check that shared its core published its verdicts every 2 s, and each node's scrubber hashed its copies again.

| on other machines, an hour later | first group | second | third | mean |
| --- | --- | --- | --- | --- |
| 4.0: 10 nodes and 21 workers | 557 | 611 | 519 | 562 |
| 4.1, `d87c158ac`: 9 nodes and 22 workers | 609 | 598 | 600 | 602 |
| 4.1: 31 nodes | 625 | 647 | 639 | 637 |

**Nodes alone now decide 6% more than the split, and 13% more than 4.0's split.** They also acknowledge the median run in 1 s, where the split takes 3 to 9. So the manual advises them.
Their sending and storing fell from about 1.0 s a run to 0.7. A check costs about 3.2 s in both versions.

With nine nodes, these were full in two turns, and idle for a fifth in the third. In one turn they still took 8 of 592 jobs, and its slowest run waited 138 s.

## The night: `d87c158ac`, column logs, 252 nodes and 5 keepers

Sixteen clients each kept 56 runs open (`all:56:1250`), after 130 s of warming up. It was run once. The split was not run at this size, since the turns had answered that.

**20,000 runs took 451 s, all as local: 633 an hour a core, where the bar is 680** and 4.0 had 496 and 510. From the 60th to the 400th second it was 680. The batch had every run, and each had its three copies.

**The limit is 113 s, so that is 4.0 times the limit.** It is 1.43 s a run: 0.62 to load columns, 0.05 for three hashes, 0.32 for three receives and two sends, and [0.44 for the questions](suite-floor.md), which is now counted. By the earlier nights' 1.33 it would be 4.3 times, from 5.3.

| seconds until | half | 90% | the last |
| --- | --- | --- | --- |
| runs are acknowledged | 221 | 387 | 439 |
| runs are decided | 238 | 404 | 451 |
| a machine has stored its last copy | 440 | 446 | 450 |
| a machine has checked its last run | 442 | 446 | 450 |

| seconds for one run | median | slowest 1% | slowest |
| --- | --- | --- | --- |
| to its acknowledgement | 1.4 | 28.2 | 37.4 |
| to its final report | 18.6 | 44.7 | 78.4 |

| share of the first 446 s, and seconds a run | nodes | keepers |
| --- | --- | --- |
| computing: reading and checking | **59%, 3.34** | |
| computing: the compiler and the collector | 7%, 0.37 | 1% |
| sending and storing, in the process | 12%, 0.65 | 41% |
| sending: the kernel's network, the tunnel and other processes | 11%, 0.61 | 22% |
| waiting for a core that the host had taken | 7%, 0.38 | 3% |
| waiting for the disk | 0% | 0% |
| idle | 5%, 0.28 | 33% |
| MB received, sent and written | 74, 50, 73 | |

**The machines were busy, and the tail is 5 s.** The last machine had lost 101 s to its host, and checked 13 runs where most checked 82. Nodes received 74 MB a run, which is three copies, so nearly every run was checked where it lay.
From the 60th to the 400th second, the slowest 1% of acknowledgements took 4 s. The busiest keeper was idle for 16%, so one-core keepers can take little more than these 48 runs a second.

## What stands in the way, largest first

1. **Reading and checking: 3.3 s, against 1.06.** Payments has no hard peak, so this round's work gave it nothing, and its profile is flat. 0.24 s of it is the digest of a run's events.
2. **The bytes: 1.26 s, against 0.37.** Half is the kernel and the tunnel. An idle node's polling is 0.2 s of the rest.
3. **The host, the compiler, the collector and the night's two ends: 1.0 s.**
