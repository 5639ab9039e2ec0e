# The figures of 4.0

[The manual](../docs/performance.md) still had figures of 3.0 and 3.1. Those of the queue came from a client that shared the nodes' cores, and the blind systems had been timed only by cold local checks.

## Method

Each attempt had a fresh virtual AMD EPYC machine of 32 cores, 128 GiB and one disk. Four to six measurements ran side by side, pinned to separate cores, so they shared the disk, the caches and the memory's bandwidth.
[`prepare.py`](trials/figures-of-4/prepare.py) makes the runs, and [`turns.sh`](trials/figures-of-4/turns.sh) has every command. No report differed from the local one, and no verdict contradicted a known answer.

## Two attempts that failed

- **Seed 840110, first:** making the runs took over 15 minutes, and nothing was measured. I suspect the reference generators at 20 million events, but did not confirm it. Longer runs now come from `cutcheck generate`, and Tollgate's were dropped.
- **The same seed, turn `one`:** it passed its 15 minutes before it had printed anything, since each command of a chain had its own limit. The host also withheld 2,060 s of CPU. All its figures are lost.

## Turn `two`, seed 840110, at `199b160d`

It followed the failed turn on the same machine, at a load of 43. **Processes of that turn may have been left on cores 25 to 31,** which the backlog and the longer runs used.

| | |
| --- | --- |
| 2,000 light workers | 473 tiny runs a second at most. At 300 the slowest 1% took 0.5 s; 1.8 (slowest 3.6) when the catalog's leader was killed, and then 5.1 (7.0) for ZooKeeper's |
| 1,000 light nodes | joined in 51 s; the manual has the three nights. **21 sessions were lost** with the catalog's leader frozen, where 3.0 lost none. The cause was not looked for |
| 100,000 small runs | 558 s and 16.1 ms a run, where 3.0 had 308 s and 8.1 ms on another machine. After a restart the gate took 11.2, 8.3 and 8.3 s, and the digest 0.1, 4.4 and 4.8 |
| idle nodes | 3.2%, 2.6% and 2.5% of a core |
| 300 single small runs beside nine open payments runs | median 6.9 s, slowest 1% 14.6 s. [The manual had](earlier-figures.md) 1.3 s for the slowest 1%, perhaps of smaller runs |
| 50 small runs through `submit` | 3.8, 3.5 and 3.8 s alone; 9.1, 14.4, 16.1, 11.4 and 13.5 s beside the large ones |
| a new worker's first run, compressed JSON | 23.7, 29.0 and 30.3 s |
| longer runs, the node's CPU | 18.1 (cold), 6.4 and 8.5 s; 137.2 s for 20 million events; then 4.4 s. That is 21 times its neighbours' mean |
| 10,000 small runs | 121.5, 64.4, 54.8 and 59.5 s alone. **No result behind the backlog** before the limit of 12 minutes |

## Turn `one`, seed 851210, at `b796e92f`

The host withheld 2 s. The full-size overload and the backlog stored their runs in memory, so as not to stall the others' syncs.

| five nodes; seconds | slowest 1% | slowest | slowest 1% of the 9 s before |
| --- | --- | --- | --- |
| capacity 49 a second, offered 34; no fault | 0.8 | | |
| frozen: no keeper | 1.9 | 2.7 | 0.6 |
| the catalog's leader | 3.8 | 7.0 | 1.1 |
| ZooKeeper's leader | 10.4 | 11.1 | 1.0 |
| killed: no keeper | 0.9 | 1.9 | 0.5 |
| the catalog's leader | 3.2 | 5.1 | 4.3 |
| ZooKeeper's leader | 8.9 | 12.1 | 11.7 |
| capacity 50, offered 35; no fault | 0.7 | | |
| a tenth of a core: no keeper | 1.1 | 2.5 | 0.7 |
| the catalog's leader | 4.5 | 9.4 | 0.6 |
| ZooKeeper's leader | 2.4 | 3.0 | 0.7 |
| syncs of 2 s: a follower | 0.8 | 0.9 | 0.4 |
| the catalog's leader | 5.9 | 6.6 | 0.6 |
| ZooKeeper's leader | 0.9 | 1.5 | 0.4 |

- **A restarted node seems to cost more than a dead one:** see the last column after each kill. So the two killed leaders are not clean figures.
- The faults came 35 s apart, so the cluster had [its longer limits on silence](quick-failover.md). Whether one node held both leads was not recorded.
- **The load was probably under 70% of a fully warm cluster.** Three nodes beside these went from 48 to 76 runs a second in seven minutes.

| overload, three nodes; runs a second | capacity before; after | acknowledged | decided meanwhile | all |
| --- | --- | --- | --- | --- |
| small, twice | 47.6; 61.7 | 93.9 | 30.1 | 2,854 in 57 s |
| five times | 61.7; 75.6 | 33.3 | 11.2 | 9,261 in 180 s |
| full size, twice | 0.37; 0.50 | 0.72 | 0.53 | 30 in 56 s |
| five times | 0.50; 0.67 | 2.48 | 0.37 | 100 in 154 s |

I expected cores of its own for the client to mend the small runs' overload. It is worse than [before](one-queue.md#at-scale-and-under-overload), but the client is another: a cold Java one with TLS and a thread for each run that is due. Its CPU was not recorded.

10,000 small runs took 116.8 s on new nodes, 58.0 s again, and **265.8 s behind 180 runs of the exchange.** A second try behind them did not end before the limit. Those jobs take about a minute each, so the backlog was about an hour; a backlog of short jobs was not tried.

| ms of the nodes' CPU a small run, 8,000 each | singly, on new nodes | singly again | then in packs |
| --- | --- | --- | --- |
| 4.0 | 46.8 | 25.7 | 15.2 |
| 3.1, next on the same cores | 39.3 | 22.2 | 9.8 |

## The number, seed 862310, at `5e35fbc0`

Turns `old` and `new` alternated three times, with four clusters side by side. The manual has 4.0's figures, and 3.1's on the blind systems.

- **3.1's payments turns all failed:** my limit of 370 s stopped each before it had printed its rate. 4.0's had a limit of 450 s, and its turns took 381 to 388.
- **The ride-hailing service** was written for this measurement. Before it, its suite was only checked for syntax and types, on 4,000 events with a budget of one step. All 12 runs were fully decided at the first try.
  Its dearest questions in a cold check were `most_phantom_drivers` (10.6 s), `fetching_nobody` (8.9) and `busiest_wallet` (3.3). 3.1 leaves only the first open. Its author had read the exchange's questions, and both are request-and-reply systems.
- The exchange's were `most_symbols_traded` (14.0 s), `most_symbols_open` (5.5) and `most_marketable` (5.4).
- I expected warm nodes and column logs to bring the exchange near its bar. They took it from 54 s a run to 45. The half-size runs that warmed the nodes took 65 to 73 s each, and 53 to 58 for ride hailing, so two more runs a node may not be fully warm either.
- The same twelve runs served in each turn, on new nodes. Answers are known by design for 17 questions of a healthy ride-hailing run, and up to four of a buggy one; the others rest on the checker.

These ran beside 3.1's turns:

| | |
| --- | --- |
| graphs, seeds 961878, 143015 and 975149 | in the manual. `definitely not linearizable` also took 4.4 and 6.0 s on one key, 6.1 and 7.6 on 1,000, and 3.2 and 3.7 of a quorum, without and with the clocks |
| 350 single small runs beside nine open payments runs | median 5.8 s, slowest 1% 14.9 s. **So the first result was no accident,** and the cause is not known |
| idle nodes | 2.2%, 3.2% and 2.2% |
| a small run's CPU, side by side: singly, singly again, in packs | 4.0: 45.0, 23.7 and 13.2 ms. 3.1: 43.0, 25.3 and 10.4 |
| a new worker's first run | column logs 26.7, 27.6 and 25.6 s; compressed JSON 26.6, 25.4 and 24.7 |
| longer runs | 20.0 (cold), 6.0 and 8.4 s; 68.4 s for 20 million events; then 5.0 s |


## 3.1's payments again

Two clusters of 3.1 then ran beside two of 4.0, once, for 50 s on the same seeds. A slip in my command lost all their output.
The next try was for 40 s, which is also the length of the warm-up:

| | runs an hour a core | the nodes' CPU seconds a run | a local check's |
| --- | --- | --- | --- |
| 3.1, on the disk; stored in memory | 435; 435 | 8.2; 8.3 | 9.8; 9.9 |
| 4.0, compressed JSON | 360 | 9.6 | 7.4 |
| 4.0, column logs | 540 | 6.8 | 5.8 |

3.1 is as in its earlier turns, and 4.0 is well below its turns of 90 s. It may warm up more slowly, but `ebc0b891` made 735 to 780 from column logs in such turns of 40 s. One run can't tell a regression from chance.
