# 4.0 on real machines

## The questions

One machine has no network that costs CPU, no host that takes a core away, and no leader whose machine vanishes without closing its connections. So three questions are left:

1. **Do a few nodes feed 100 workers, while workers are replaced and the leader is destroyed?** Eight nodes of four cores are the fewest that have the two cores for each five of the workers which the nights called for.
2. **Does a one-core leader now recover at 77 nodes?** The fault showed only at 24.5 runs a second on machines that had no slack, and the fix acts from 50 nodes on. So it needs the third night's cluster again, but for a few minutes and not for a night.
3. **What do twelve one-core machines decide,** beside 3.1 on the same ones?

A fourth came from the answer to the second: **does the leader's death cost less if nodes leave all jobs to the workers, and what does that cost in runs a second?** It needs the same cluster, since the slow runs were those on nodes whose core the network had filled.

The machines and the method are [those of the nights](where-the-time-goes.md#method). Each client had three payments runs of new seeds as column logs, and every tenth upload had bugs. **Each trial was run once,** and every report was compared with the local one.

## Eight nodes and 100 workers

`845eff713`: eight nodes of four cores, five of them keepers, and eight clients.

The first load stopped at once, as every report differed. My script had given the cluster the suite of the run with bugs, whose `expect`s are others. The trials in this section and the next then had a suite with seven `expect`s fewer, and the same questions.

**At most they decided 70,900 runs an hour** (`open:24:80`). That is 709 for each worker, or 537 for each core with the nodes'. The nodes were idle for a fifth of the time, and checked 4% of the runs.

They were then offered 14.8 a second, which is 80% of 660 an hour for each worker (`rate:1.85:250`). From the 60th second on, five workers were frozen every 25 s, killed 8 s later and started anew. At the 170th the machine of the catalog's leader was destroyed. All 3,704 reports were as local.

| seconds from upload to report | median | slowest 1% | the same, without the 124 runs that were a new worker's first four |
| --- | --- | --- | --- |
| no fault | 4.9 | 7.6 | 7.6 |
| workers are replaced | 4.9 | **21.5** | 8.1 |
| and runs that were due within 10 s of the leader's death | 5.4 | 29.7 | **12.5** |
| the same, from 20 s before it to 40 s after | 5.3 | 25.9 | 10.2 |

**So the leader's death added 4.4 s at its worst, where the bar is 3.** Another keeper led after about a second. A lost worker costs next to nothing. **A new one is what makes the tail:** its first run takes 20 to 35 s, where the bar is 15, and nothing takes that job from it.

### Flags do not cure a cold worker

All 100 were started anew under load, in six groups. Median seconds for each one's first checks:

| | first | second | third | fifth | tenth |
| --- | --- | --- | --- | --- | --- |
| **as it is** | 29.3 | 11.4 | 8.9 | 6.5 | 4.8 |
| A: the quick compiler's thresholds of `check` | 26.8 | 11.9 | 7.6 | 5.2 | 4.3 |
| B: the optimising compiler's thresholds of `check` | 24.4 | 10.4 | 7.6 | 6.6 | 5.2 |
| both | 24.7 | 10.0 | 7.3 | 5.5 | 5.5 |
| the optimising compiler at a lower priority | 23.0 | 11.0 | 8.4 | 6.5 | 5.6 |
| only the quick compiler | 17.6 | 9.8 | 10.3 | 9.4 | 8.2 |

I had expected the optimising compiler to be most of it. Without it a first run still misses the bar, and every later one takes 1.7 times as long. A's gain is within what the machines differ by, so nothing was changed. These workers had no cache of classes.
Leasing a cold worker's first job to a warm one too would cut the tail, and was not tried.

## 77 nodes and 180 workers, again

One core each, at 24.5 runs a second (`night:3.06:…`), after 4,960 runs to warm up. The second and third rows are one cluster, whose lost keeper was replaced in between; it was ready in 15 s.

| slowest 1% of the runs that were due | before | in the worst 10 s | from 20 s before to 40 s after | as before again, after |
| --- | --- | --- | --- | --- |
| `57e1c80f8`, [the third night](where-the-time-goes.md#the-leaders-destruction): the catalog's leader is destroyed | 11 | 79 | | not within 70 s |
| `845eff713`, where [nodes spare the leader](bugs/new-leader-is-overloaded.md) | 8 | 30.7 | 18.9 | 10 s |
| the same, and ZooKeeper's leader is destroyed | 8 | 27.8 | 17.3 | 10 s |
| **`59abd61ba`, where nodes also leave all jobs to these workers:** the catalog's leader | 10.5 | **18.1** | 16.6 | 30 s |

**The new leader no longer chokes.** It had 30% to 48% of its core to spare. I had feared ZooKeeper's election more, but the slowest acknowledgements were about 4.5 s later than usual in both.

**The rest of the tail was on the nodes.** The hundred runs that piled up meanwhile went to whoever was idlest by the count of jobs, and those were the nodes. Storing had filled their cores, and they were cold, so a check took 26 to 34 s there and 4 on a worker.
The rule that spares nodes began at four times their cores, and the split that the manual advises is 2.5. It now begins at two.

| option | |
| --- | --- |
| **spare the nodes from twice their cores on** | one constant. At full load the nodes had made 2.5% of the checks, in a median of 29 s each. If runs are small to store and slow to check, up to a third of all cores now idle, where it was a fifth |
| put nodes last in the order of takers | nearly the same, since long jobs take no room, and the search for an idle machine relies on that order. Not built |
| a node reports the share of its core that storing leaves | right for both kinds of load, but a new signal in the queue. Not built |

The last row's cluster was another, and slower. Its workers needed 4.3 s of a core for a run and not 3.2, so it made 30.6 runs a second at most and not 41.6, and the same rate was 80% of that and not 59%.
So the two do not show what the rule costs in runs a second; the 2.5% bound it. In its first 40 s one client was slow to upload, and the slowest 1% took up to 23 s with no fault. "Before" is the 30 s after that.

**The leader's death now adds 7.6 s, where P87 promises 10 and the bar is 3.** Up to 2 s go to noticing it, since a large cluster keeps the long patience, and uploads were acknowledged 5 s late.

### A healthy node can lose its session

Each time that the catalog's leader was destroyed, one or two other nodes lost their sessions about 4 s later, and joined again. Nothing came of it. By reading: a client pings every 2 s, and leaves a silent server after 4.
If that server answered a ping and died before telling ZooKeeper's leader, the session is already 6 s old then. More pings would mend that, and cost an idle node CPU.

## Twelve machines

Five of them were keepers. Each round had new nodes and 255 s of load, of which the last 135 count. No report that came differed from the local one; the few runs that were still open 15 s after a round were cut off.
A first round of 3.1 did not start, since my script gave it an option of 4.0. So each turn went columns, JSON, 3.1.

| runs an hour a machine | first | second | third | share of a core for reading and checking |
| --- | --- | --- | --- | --- |
| 3.1 | 262 | 260 | 251 | 51% |
| `59abd61ba`, compressed JSON | 291 | 276 | 262 | 44% |
| `59abd61ba`, column logs | 496 | 502 | 460 | 52% |

**The bar of 660 is missed, and twice 3.1 just so: 1.91.** 3.0 had made 330 on other machines, and 3.1 costs 1.28 times what it did.
A run of column logs takes 7.3 s of a machine: 3.8 to read and check, 1.2 in the rest of the process, 0.9 in the kernel and the tunnel, 0.7 in the compiler and the collector, and 0.6 that the host takes. For 660 it may take 5.5.
The nodes had had only some 14 runs each when the count began, and the last minute was up to 4% faster. Warm workers that store nothing made 709.
