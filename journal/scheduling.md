# Who checks what, and when

## The problem

With no master, work must still reach idle cores, ad-hoc queries must overtake the night on a machine with one core, and
a death must cost seconds. `bench/cluster.py` measures all four bars. These are three runs of commit `354e60d` on a quiet
32-core machine: 12 nodes, each pinned to a core, with TLS, on six fresh yardstick seeds, every report compared with the
local one. The nodes' data was in memory (`--dir /dev/shm`), so **no disk's speed is in these figures**, and each
measurement lasted only 12 s.

| | 1 | 2 | 3 | bar |
| --- | --- | --- | --- | --- |
| runs an hour a core | 1,600 | 1,725 | 1,775 | |
| the cluster's CPU for a run, against `check` with its start-up | 1.12 | 1.00 | 0.95 | 1.35 |
| cold ad-hoc query, against `zstd -t` | 3.1 | 3.0 | 3.0 | 4 |
| the same under full load, against idle | 2.39 | 1.90 | 1.93 | 3 |
| throughput with 80% sent to one node | 0.84 | 0.96 | 0.89 | 0.80 |
| a node killed at 70% load adds to the slowest 1% | -0.2 s | 0.7 s | 0.6 s | 10 s |
| the leader killed, just after that node's return | **16.1 s** | **14.0 s** | **15.4 s** | 10 s, **missed** |

The CPU ratio flatters the cluster: the local figure includes compiling for six runs, and the nodes had been warmed up.

## The miss

I blamed the election. The logs of a repeat on 7 nodes say otherwise: all sessions were back after 1.4 s, and the dead
leader's job had moved by then. The slow runs were all uploads to the node that the step before had restarted, four
seconds earlier. It says that it is ready while its JVM is cold.

One cause is fixed. The launcher delays the optimising compiler, and AES-GCM uses the processor's instructions only once
that compiler has had it. Encrypting, decrypting and hashing successive 28 MB in a new JVM, in ms (one run each):

| | 1st | 2nd | 3rd | 5th | 8th |
| --- | --- | --- | --- | --- | --- |
| the launcher's thresholds | 1,713 | 1,388 | 1,316 | 1,307 | 167 |
| the JVM's defaults | 768 | 103 | 93 | 77 | 33 |
| **the launcher's, lowered for the ciphers and hashes** | 432 | 85 | 72 | 58 | 34 |

On 7 nodes that took the figure from 12.9 s to 10.2 s, once each, on a machine at a load of 85. That is still a miss, and
the quiet machine has not been asked again. Next to try: have a node check a small generated run before it says that it
is ready. A leader's death with no cold node about has not been measured by itself.

At `1a4b4b3` the quiet machine gave 5.0, 4.9 and 7.6 s, within the bar; the skewed night fell to 0.87, 0.77 and 0.79
([docs/performance.md](earlier-figures.md)); [hot-node](hot-node.md) has the cause.

## A cold node

With longer windows and a higher rate the figure came back: 11.4, 9.6 and 5.6 s at `3defaf4`. I suspected the new keeper code.
A repeat with logs, on a busy machine, had all sessions back after 1.2 s, and one wait of 12.1 s. That upload was 2.5 s old when
the leader died, and ended on the node that had restarted 5 s before, and had just been elected. There the check alone took 3.6 s,
where a warm node takes 0.7.

So the benchmark measured two faults at once. It now also kills the leader with no cold node about, before the other two kills, which
it keeps. At `ee14593` the leader by itself adds 2.9, 1.6 and 0.7 s, and just after a restart 5.3, 3.9 and 5.1. Nothing was done
about cold nodes between the two commits, so **over 10 s remains possible**. Warming up costs seconds at every start, and mostly did not
help ([hot-node](hot-node.md)). Not tried: a cold node could report a larger backlog, so that peers pass it less.

## Passing uploads on

A busy node asks four random peers for their backlogs. A central queue would be a master, and loads gossiped through
ZooKeeper would grow with the cluster. I first passed an upload on whenever a peer had less than three quarters of our
backlog (`fda5d84`), and under even traffic that moved 45 to 49% of them, each for an extra copy. At one half, 25 to 30%
move. I expected 3% more throughput and **found none**: 5.25 to 6.17 runs a second before, 5.33 to 5.92 after, timed
alternately. It stays for the network's sake.

The same commit gave one-core nodes a young generation of half the heap. With 57%, the collector's share of the CPU had
fallen from 7% to 4% (one run); that too is lost in the noise above.

## One core, several kinds of work

Parsing and checking take turns at a gate; waiting for disks and peers happens outside it. Java's thread priorities do
nothing on Linux, so heavy threads lower their own with `setpriority`. The gain from that was not measured apart. A
question that proves long gives up its core, and is interrupted and put off if the long searches have no place left.

## Takeover

Waiting for a dead node's session to end costs 6 s. A claim guards nothing, so whoever finds the node's port closed moves
its urgent jobs at once. A frozen or cut-off node still costs the session's timeout.

A job that kills its node looks just like one whose node was killed. Dropping it after N deaths would let ordinary kills
lose a job, so it only waits longer each time, and any progress clears its record.
