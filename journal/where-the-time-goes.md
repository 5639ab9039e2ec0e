# Where a night's time goes

## The question for real machines

One machine has 32 cores, one disk and no network, and the night needs some 60 core-hours and 4.4 TB of copies. So it leaves this open:
**when all 20,000 full-size runs are offered at once, how far is the night from what the hardware allows, and is the rest computing, a tail, or waiting?**
No small cluster has the leader's load, or so few runs for each machine, which is what makes a tail. It is asked before the queue and column logs, and again after them.

**1,000 machines were refused: 500 are the most to be had.** The night itself is at full size.

## Method

Virtual machines of one core and 4 GiB, with TLS and default flags. Their traffic goes through tunnels on their own cores, and their processors may differ by up to twice.
25 clients of two cores ran `bench/Steady.java`, each with three payments runs of new seeds (512 processes, 2 million events, 49 questions), which it sent under 800 names. Every tenth upload had bugs, and every report was compared with the local one.
`bench/machine-time.py` recorded each machine every 4 s, and `bench/night-table.py` made the tables. Each night was run once.

## Before: `76e47995`, compressed JSON, 470 nodes and 5 keepers

The nodes had first had 2,750 runs, and each client kept 44 open (`all:44:800`).

**20,000 runs took 666 s, all as local. The limit is about 120 s, so that is 5.6 times the limit,** and 228 runs an hour a core.

| the limit, for one run | seconds of a core | how it was counted |
| --- | --- | --- |
| decompressing 563 MB | 0.71 | `zstd -t` on one of these machines |
| tokenising it | 0.75 | the least that a trial has measured, on another machine |
| three hashes of 74 MB | 0.15 | at 1.45 GB/s |
| three receives and two sends of 74 MB | 1.0 | 0.2 each: what the kernel and the tunnel cost a client |
| 49 questions, twice | 0.2 | a guess: a nanosecond for each event |
| **all** | **2.8** | times 20,000, over 470 cores: 120 s. Disks and links would allow less |

| seconds until | half | 90% | the last |
| --- | --- | --- | --- |
| runs are acknowledged | 308 | 530 | 660 |
| runs are decided | 328 | 550 | 666 |
| a machine has stored its last copy | 604 | 650 | 663 |
| a machine has checked its last run | 593 | 629 | 668 |

| seconds for one run | median | slowest 1% | slowest |
| --- | --- | --- | --- |
| to its acknowledgement | 9.7 | 47.5 | 106 |
| to its final report | 29.8 | 72.4 | **510** |

| share of the first 629 s, and seconds a run | nodes | keepers | clients |
| --- | --- | --- | --- |
| computing: reading and checking | **47%, 7.00** | | |
| computing: the compiler and the collector | 5%, 0.68 | 1% | 1% |
| sending and storing, in the process: TLS, hashes, calls | **12%, 1.85** | 37% | 17%, 0.25 |
| sending: the kernel's network, the tunnel and other processes | **14%, 2.11** | 23% | 14%, 0.20 |
| waiting for a core that the host had taken | 10%, 1.44 | 15% | 14% |
| waiting for the disk | 0% | 0% | 0% |
| idle | 12%, 1.75 | 24% | 54% |
| MB received, sent and written | 230, 156, 227 | | 0, 77, 0 |

**The machines were busy, so each must get less to do.** From the 60th to the 500th second they were idle for 3% to 4% of the time. Nearly all idling is waiting for uploads: 37% of the first minute, while cold clients began, and 43% after the 500th second, as clients ran out.

**The tail is 39 s, or 6%.** Its cause is one client, which lost 35% of its cores to its host, ended 40 s after the others, and so was still sending. The last tenth of the machines had as many runs as the others (43), and lost as much to the host (57 s against 56).
The very last was a slow one: 14 s of checking a run against 7, and 118 s lost to its host.

What else it showed:

- **A slow machine starves its own jobs.** One validated over 40 uploads and finished four checks, since validating goes first, and its waiting jobs were not stolen. That is the run of 510 s. A queue that is pulled has no such state.
- **A MB that is received or sent costs about 10 ms of a core,** with its hashes and writes. So a worker that fetches JSON may pay 0.75 s, and so may its replica. Column logs are a third of that, so they matter more here than on one machine.
- **Cold nodes are three times as slow.** Their first 2,750 runs, six each, took 235 s. On five such machines the compiler had had 37 to 51 s each after eight runs.
- At the founding the first leader stepped down as too slow, under the calls of 475 blank nodes. `cluster init` took 23 s, and then said that the cluster had existed already ([mended](bugs/init-says-that-its-cluster-existed.md)).

So, in order: the questions and the reading (7.0 s, against a limit of 1.7); the bytes (4.0 s, against 1.15); a cold process. Coordination is not what limits this size.

## The queue's first try: `1a6c384aa`, column logs, 90 nodes, 5 keepers and 380 workers

**It collapsed: 1,003 runs in 290 s,** where the old design had done 35 a second. The night was not begun. Three nodes and twelve workers had run well just before, and so had every test on one machine.

- **The catalog's leader was 100% busy from the moment that the workers had joined,** before any run. In 370 s it answered 77,000 calls of the queue, and 53,000 others. Each other keeper had 50,000 and 69,000.
  A call costs such a machine about 2.2 ms, of which 1.3 are in the process. The design had counted on relays to gather calls, but a node with four workers has nothing to gather, and it sent each call on at once.
- **Commands then took 3.3 s, and most timed out.** On one node 219 of 257 reports and 83 of 90 uploads got 503.
- **Each 503 threw its work away.** The client sent the run again, and the node made three copies again: 3 GB a node in 100 s, for a handful of runs. That kept the leader busy in turn.

The rehearsal had found another waste. Nodes received 139 MB a run where three copies are 71, since a worker that asked the third replica too early made it fetch the run a second time.

## After: `e615364d9`, column logs, 90 nodes, 5 keepers and 380 workers

The queue's calls were now [paced](one-queue.md). The load was as before, with 202. Each client had all 90 nodes. The clients' conversion is not counted, and the last run's line came after the records were fetched.

**20,000 runs took 590 s, all as local. The limit is now about 57 s, so that is 10 times the limit,** and 257 runs an hour a core. A run cost 6.7 s of the machines' CPU, from 11.6. But half of the workers' time was idle.

The limit is 1.33 s a run: 0.62 to load columns, as the trial did; 0.06 for four hashes of 24 MB; 0.45 for four receives and three sends, at the price above; and the same guess of 0.2 for the questions.

| seconds until | half | 90% | the last |
| --- | --- | --- | --- |
| runs are acknowledged | 258 | 456 | 590 |
| runs are decided | 264 | 462 | 590 |
| a machine has stored its last copy | 521 | 538 | 577 |
| a machine has checked its last run | 513 | 530 | 586 |

| seconds for one run | median | slowest 1% | slowest |
| --- | --- | --- | --- |
| to its acknowledgement | 10.0 | **116** | 303 |
| to its final report | 16.7 | 118 | 304 |

| share of the first 530 s, and seconds a run | workers | nodes | keepers | clients |
| --- | --- | --- | --- | --- |
| computing: reading and checking | 43%, 4.28 | 7%, 0.17 | | |
| computing: the compiler and the collector | 4%, 0.39 | 2%, 0.05 | 1% | 2% |
| sending and storing, in the process | 2%, 0.16 | **29%, 0.69** | 31% | 12%, 0.15 |
| sending: the kernel's network, the tunnel and other processes | 2%, 0.21 | **31%, 0.73** | 16% | 10%, 0.13 |
| waiting for a core that the host had taken | 2%, 0.21 | **19%, 0.44** | 8% | 15% |
| waiting for the disk | 0% | 0% | 0% | 0% |
| idle | **48%, 4.82** | 12%, 0.29 | 43% | 61% |
| MB received, sent and written | 24, 0, 0 | 89, 84, 87 | | 0, 30, 0 |

**The workers mostly waited, for uploads that the nodes had not yet stored.** A median run was decided 7 s after its acknowledgement, and 20,001 checks were made for 20,000 runs: the queue is no longer the trouble. The leader was 69% to 77% busy in two samples.

- **The split was wrong.** A node spends 2.1 s on a run, with the host's share, and a worker 5.3. That is one node to 2.5 workers, and I had guessed one to four. With the best split these costs would give about 315 s.
- **The slowest nodes set the pace.** Clients take the nodes in turn, and copies go by hash, so each gets about as many bytes as any other. A tenth had next to no idle time, while the median node had 8%. Uploads piled up at those, and held the clients' places: 1,428 waited over a minute.
- **A late upload is sent again.** 3,654 came a second time, which is why nodes received 89 MB a run and not 72. Clients also asked each busy node's `/readyz` 25 times a second.

**The tail is 56 s, or 10%, and it is one slow node.** It lost 44% of its core to its host. It stored the last run, a worker had decided that 5 s later, and the client heard so after another 53 s.

Cold, the first 2,750 runs took 150 s, against 235.

## What stood in the way then, largest first

1. **An upload has no lease.** A job moves off a slow machine, but an upload stays. A client should choose the node with the fewest of its uploads open, a node that is behind should refuse before it takes the bytes, and a late command should not cost the bytes again. That is most of the 4.8 s of idling. [slow-nodes](slow-nodes.md) has what was built for it.
2. **The questions:** about 3.6 s of a worker's 4.3, against a guessed limit of 0.2.
3. **Six passes over the network for each byte,** 1.4 s on the nodes. A node that checks the runs that it holds saves two of them, so nodes without workers may be the better night on such machines. That was not run with columns, and the pacing of 475 nodes has only been simulated.
4. The nodes' 7% of checking threads is not explained, since they logged no check. By reading, it was the digest of each upload that came again, which is no longer taken.

## The third night: the question

**Do uploads still pile up at slow machines, and what does the leader's destruction add to a busy night?** The pile-up came from machines whose host took their cores, and from a network that costs CPU, and one machine has neither.
It needs some dozens of nodes, so that a few are slow, and not 500. So the night stays at 20,000 full-size runs, on the fewest nodes whose disks hold it: 72, with 180 workers, which is the split that the last night's costs call for.

## The third night: `57e1c80f8`, column logs, 72 nodes, 5 keepers and 180 workers

Sixteen clients each kept 36 runs open (`all:36:1250`), and had all the nodes. Uploads now [pass nodes that are behind](early-answers.md).

**The first try measured a fault of the benchmark,** and was stopped after 7,900 runs, at about 23 a second. A profile of a node showed it parsing every upload, for 30% of its core.
`Steady.java` sent one file under many names, and a batch must tell such a repeat by its events. A real night never does that. Each upload now has a path of its own.
The earlier nights had the same fault, at a lower price: it is probably the second one's unexplained 7%. So a part of the gain below is the benchmark's.

**20,000 runs then took 576 s, all as local, on about half of the last night's machines. The limit is 106 s, so that is 5.5 times the limit,** and 496 runs an hour a core, from 257.
The limit is the last night's 1.33 s a run, over 252 cores. The processes had had 9,000 runs before, and not 2,750. A run cost 5.9 s of the machines' CPU, from 6.7.

| seconds until | half | 90% | the last |
| --- | --- | --- | --- |
| runs are acknowledged | 283 | 506 | 568 |
| runs are decided | 292 | 516 | 576 |
| a machine has stored its last copy | 566 | 568 | 571 |
| a machine has checked its last run | 568 | 572 | 580 |

| seconds for one run | median | slowest 1% | slowest |
| --- | --- | --- | --- |
| to its acknowledgement | 6.3 | 21.0 | 34.4 |
| to its final report | 14.8 | 45.9 | **149** |

| share of the first 572 s, and seconds a run | workers | nodes | keepers | clients |
| --- | --- | --- | --- | --- |
| computing: reading and checking | **72%, 3.72** | 11%, 0.23 | | |
| computing: the compiler and the collector | 4%, 0.23 | 5%, 0.11 | 1% | 2% |
| sending and storing, in the process | 3%, 0.15 | **28%, 0.58** | 40% | 10%, 0.09 |
| sending: the kernel's network, the tunnel and other processes | 4%, 0.19 | **31%, 0.64** | 20% | 10%, 0.09 |
| waiting for a core that the host had taken | 3%, 0.13 | 21%, 0.43 | 11% | 10% |
| waiting for the disk | 0% | 0% | 0% | 0% |
| idle | 14%, 0.74 | 4%, 0.08 | 27% | 67% |
| MB received, sent and written | 25, 0, 2 | 76, 76, 74 | | 0, 24, 0 |

**The machines were busy, and the pile-up is gone.** Workers idled 14%, from 48%. Nodes received 76 MB a run where three copies are 72, from 89. The slowest 1% of acknowledgements took 21 s, from 116.

**The tail is 8 s.** The last machine was a node that had lost 126 s to its host, and was checking a run with what storing left of its core. That is probably also why some reports took minutes: every node held a job while it had no time for one.

### The leader's destruction

The same cluster then got 70% of that rate, evenly (`night:1.53:150`), and the machine of the catalog's leader was destroyed after about 100 s. It was tried once. All 3,680 reports were as local.

| runs that were due, in seconds from the fault | -90 to -20 | -10 | 0 | 10 | 20 | 30 | 40 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| median wait | 6.6 to 7.3 | 8.8 | 20.2 | 17.4 | 27.7 | 37.8 | 33.1 |
| slowest 1% | 9.7 to 11.5 | 24.5 | **79.0** | 68.9 | 57.9 | 53.1 | 42.6 |

**It added 68 s, where the bar is 3, and the cluster had not recovered when the load ended.** 3.0 added 13 s on 484 machines. A keeper led within about 2 s, but its own session was ended 2.5 s later.
It then had no idle time for 70 s, acknowledgements came in bursts with 2 s between them, and 116 finished checks were thrown away because the catalog did not answer in time.

## What stands in the way, largest first

1. **The questions:** about 3.1 s of a run's 5.9, against a guessed limit of 0.2. Most of the distance from the limit is this guess.
2. **A one-core leader has too little slack to recover.** See above.
3. **Six passes over the network for each byte,** 1.6 s on nodes and workers, against 0.5. Nodes without workers would save two of them, and have still not been run with columns.
4. A node that has no time for a job should not take one.

[The release's trials](real-machines.md) took up the second and the fourth. [4.1's night](nodes-or-workers.md) has the third, and a count in place of the guess.
