# The figures of earlier versions

Each section is as it was written for its version. [Performance](../docs/performance.md) has the present figures, and describes the workloads.

## What the fixes of 2.1 cost

`54240ace` and 2.1 took turns for three rounds on an idle machine of 32 cores. The table has the medians, and the ranges in brackets. The comparisons with 1.0, `0a21eca` and DuckDB, and the nights on real machines, are from before these fixes.

| | `54240ace` | 2.1 | ratio |
| --- | --- | --- | --- |
| two healthy and two buggy payments runs on one core, all confirmed in full: seconds | 37.4 (35.9 to 39.0) | 43.3 (41.5 to 43.5) | 1.16 |
| their resident memory at most, MiB | 1,198 | 1,209 | 1.01 |
| six one-core nodes, on a buggy payments run: runs an hour a core | 525 (510 to 540) | 465 (450 to 480) | 0.89 |
| the upload of a tiny run to three nodes with disks, ms | 45 | 92 | 2.1 |
| an edit of a suite | 8 | 28 | 3.3 |
| a request for a check | 15 | 47 | 3.1 |
| an ad-hoc query, with its answer | 39 | 57 | 1.5 |
| a pin | 18 | 86 | 4.9 |
| the deletion of a run | 8 | 75 | 8.9 |
| the deletion of a batch of one run | 29 | 138 | 4.7 |
| those calls and an unpin together | 177 (161 to 202) | 601 (598 to 626) | 3.4 |

The calls now wait until they are stored where a rebuild finds them. The third row is of `948cf0f1`, and the rest of `2bb8368e`, after which a few more fixes came. A bucket [adds a wait](bugs/count-misses-the-last-moments.md) that is not in these figures.

```sh
bench/many-runs.py WORK payments 2 --seed 7 --repeats 1 --tool TOOL     # and payments-bugs
bench/cluster.py --launcher TOOL --nodes 6 --seconds 40 --only cpu RUN
bench/calls.py --tool TOOL --rounds 20
```

## Payments, Tollgate and DuckDB, on one core

**The aim was twice as fast, and smaller. One payments run is 2.2 times as fast, eight in one process 1.8 to 1.9 times, and Tollgate about 4 times. The engine is
smaller by a hair.** The bars on eight runs, the yardstick and DuckDB were missed. No verdict differed from a known truth, or from DuckDB's answer.

`0a21eca` (old) and `c0ad2bb7` (new) took turns for three rounds, and all three results are given. Every verdict was certified, and start-up is included
except against DuckDB. Up to four of the commands below ran **side by side on one 32-core machine**, each on a core of its own. Nothing else ran there, but they shared its caches and memory.

| | bar | old | new | |
| --- | --- | --- | --- | --- |
| **Payments**, eight healthy runs in one process, seconds | twice as fast; far goal 32 | 133.0, 130.2, 131.5 | 76.0, 68.1, 70.7 | **missed**: 1.75, 1.91, 1.86 times |
| resident memory, MiB | 1,536 | 2,769, 2,586, 2,617 | 1,238, 1,238, 1,240 | met |
| a healthy and a buggy run, a process each: seconds a run | | 23.2, 23.7, 23.4 | 10.9, 10.4, 10.8 | |
| the same, against `zstd -t` | 25; far goal 15 | 42.8, 42.6, 42.9 | 18.1, 18.6, 19.1 | met |
| decided, and confirmed in full | all 98 | 98, 98, 98 | 98, 98, 98 | met |
| **Tollgate**, decided and confirmed in full: healthy, buggy, stopped under load | 60, 60, 59 | 58, 59, 58 | 60, 60, 60 in each round | met |
| the three runs together, against `zstd -t` | 60; far goal 30 | 152 | 35, 34, 36 | met |
| healthy, seconds | | 74.7 | 20.2, 17.9, 19.6 | |
| buggy | | 88.5 | 17.7, 17.4, 17.5 | |
| stopped under load | | 92.4 | 20.4, 19.7, 20.6 | |
| resident memory, MiB | 2,048 | 5,376 | 1,469, 1,357, 1,469 | met |
| **DuckDB's** 25 questions on a payments run, warm and already loaded, seconds | DuckDB's 1.55, 1.50, 1.53 | 5.60, 5.35, 5.46 | 2.13, 2.09, 2.21 | **missed**: 1.4 times DuckDB's |
| the same with `--no-certify` | | 3.30, 2.90, 3.01 | 0.94, 0.93, 1.02 | |
| certified, with loading; DuckDB takes 14.6, 13.2, 13.6 | | 7.7, 7.3, 7.8 | 4.4, 4.2, 4.5 | |
| **Yardstick**, six runs in one process, seconds | | 23.0, 20.4, 21.5 | 22.8, 21.7, 21.4 | |
| the same, against `zstd -t` | 14 | 18.2, 16.5, 17.6 | 18.3, 17.0, 17.3 | **missed**: no gain |
| resident memory, MiB | | 1,596, 1,454, 1,597 | 742, 740, 741 | |
| **Eight cores** against one, on one payments run | 4 times | not measured | **3.42**, 4.08, 4.02 | met in two of three |
| **Size**: lines of `trace`, `query`, `detect`, `verify` and `check`, without tests | fewer; aim 55,000 | 63,851 | 63,849 at `26b0a420` | fewer by 2; the aim was **missed** |

The old version's Tollgate figures are from one earlier round, on another machine of the same kind and another seed. After `c0ad2bb7`, two mechanisms that had been deleted for their
size came back, and a small cache went. Eight other payments runs then took 70, 69 and 72 s.

```sh
# TOOL is either version's launcher. S was 91730, 91731 and 91732, one for each round.
bench/many-runs.py WORK payments 8 --seed 91730 --repeats 1 --tool TOOL
bench/many-runs.py WORK yardstick 6 --seed 91730 --repeats 1 --tool TOOL
payments.py score --seeds S TOOL
tollgate/score.py TOOL --full --seed S
CUTCHECK=TOOL bench/against-duckdb --seed S --processes 512 --events 2000000
bench/threads.py --repeats 1 WORK/payments-S
```

A `check` of up to six runs, with no `--budget`, uses **only the JVM's quick compiler**, since the optimising one would not earn back its own time.
With both, a first run takes 18 s instead of 11, so [that is much of the gain](warm-up.md) for a single run. It does nothing for a node, or for a larger batch.

### Why the bars were missed

- **Eight payments runs** take 18, 9 and 8 s, and then about 7 each. So a fifth of the time is warm-up, for compiling a thousand methods that are each a little warm.
  The [joins](joins.md) of the engine and [of the checker](checking-joins.md) were each rebuilt twice, and their profiles are now flat, and seem bound by memory.
- **DuckDB.** Deciding alone is now quicker than the SQL. The second opinion more than doubles that. With loading, cutcheck is three times as fast as DuckDB.
- **The yardstick** is no faster than it was. It has few joins, and its time is spread over reading, both sides' passes along the order of events, and warm-up.
- **Eight cores** take 3.2, 2.7 and 3.0 s, against 11.0, 10.9 and 12.1 on one. Starting and reading are over a second of that.
- **Size.** The engine had grown to 71,354 lines with joins on batches, induction and the new features, and 7,500 were then deleted. [Each further mechanism that was switched off](pruning.md)
  lost a verdict, or made some question several times slower.

### What was lost, and what was not

`bench/guard.py` compared `26b0a420` with `0a21eca` on 15 pairs of a full-size run and a suite, and no verdict or confirmation was lost. Of the 788 questions compared, 787 are now decided and confirmed in full, and 770 were.
Outside those suites, the deletions had a price:

- All ten hard sums are still decided and confirmed, but took 28 s of CPU, and 35 s in a try of `c0ad2bb7`, against 27. Those were at different times on a busy machine.
- Two of 132 spellings miss the bar of three times the best, or 1 s: one of `backpressure` takes 2.6 s against 0.7, and one of `credits_per_shop` 1.9 against 0.2.
- A question of parity, such as `sum(2 * p.x for p in procs) == 7001`, is `incomplete` at full size. It was decided, and confirmed in part.
- One of 230 [new questions](wrong-verdicts.md), about a pair of processes `and not ended`, now needs a larger budget to be confirmed.

## Earlier, against 1.0

These figures are for `e3683fc`, before the joins worked on batches, and have not been measured again. 1.0 can't read maps, so the comparison is on one healthy payments run
without them (`payments.py generate --flat --seed 31`), and the 34 questions that 1.0 can ask. The two versions ran at the same time, on a core each.

| | 1.0 (`d6bdd11`) | `e3683fc` |
| --- | --- | --- |
| seconds | 153, 152, 149 | 20.4, 17.9, 17.8 |
| resident memory, MiB | 3,222, 3,014, 3,405 | 1,255, 1,065, 1,076 |
| `incomplete` | 2 | 0 |
| proofs checked | no | all 34, in full |

A yardstick run cost about twice what it did in 1.0, which checked only witnesses; without certifying, 1.23 to 1.30 times. Most of that smaller loss is in
[reading](reading-payments.md), which now keeps timestamps and labels. The ten hard sums missed their bar of 15 times `zstd -t` each: they took up to 29 with the run
already read, and up to 48 in a process of their own. See [several sums](several-sums.md).

## The night on real machines

**The rate was reached. The bar on waits was met in eight trials of nine.** In the ninth, a rolling restart, a machine was also lost by accident, and runs waited up to 380 s.
The figures are for `c0ad2bb7`; the engine has a few later commits, which were not run here. Each cluster had twelve virtual machines of one core and 4 GiB, five of them ZooKeeper servers, with TLS,
real disks, 1,000 runs stored and a separate client. Three healthy payments runs (512 processes, 2 million events, 74 MB) were sent over and over with 49 questions, all confirmed in full.
Each of some 8,000 reports equalled the local one. Seven clusters ran side by side; the machines share hosts, and their speeds differ by up to 2 times.

| the last 300 s at full load, 26 runs open | bar | runs an hour a core |
| --- | --- | --- |
| `0a21eca`, with no runs stored | | 129 |
| `c0ad2bb7`, on those same machines | 210; far goal 400 | **241** |
| on five other sets of machines | | 230, 234, 246, 251, 259 |
| on an object store, on yet other machines | | 272 |
| Tollgate, 60 questions, on the machines that made 251 | | 128 |

So a night of 20,000 payments runs takes about 7 hours on 12 cores, and one of Tollgate runs about 13. The far goal was missed: it allows 9 s of a core for a run, and these took 15.
Of a core at full load, reading and checking had 55%, the kernel and the network 18%, TLS, copying and the JVM's own threads 17%, and the host 9%.
These machines were slow. On others, some hours earlier, `0a21eca` made 200 and the slower engine of `2789d317` made 289, so compare only the first two rows. No node had more than 2.7 GiB resident.

Then each cluster got uploads at 70% of its own rate, evenly spaced. A wait lasts from when the upload is due until the client has the final report.
The fault's period has the runs from 30 s before it until 2 minutes after it ends; the undisturbed one has the three or four minutes before that. With about 100 runs, the slowest 1% is the longest or the next.

| seconds | undisturbed runs: median, slowest 1%, longest | around the fault | added; the bar is 10 | three copies again after |
| --- | --- | --- | --- | --- |
| a node destroyed | 125: 15.4, 19.7, 22.1 | 88: 14.4, 23.8, 23.8 | 4.1 | 680 |
| | 146: 12.8, 18.6, 18.7 | 89: 14.3, 21.8, 21.8 | 3.2 | 818 |
| | 120: 12.6, 20.7, 21.0 | 85: 12.1, 20.7, 20.7 | 0.0 | 673 |
| the leader destroyed | 97: 12.3, 20.4, 20.4 | 81: 14.2, 23.0, 23.0 | 2.6 | not waited for |
| | 101: 12.9, 18.2, 18.4 | 83: 13.8, 23.6, 23.6 | 5.4 | not waited for |
| | 103: 10.8, 20.0, 21.7 | 87: 12.2, 23.0, 23.0 | 3.0 | not waited for |
| a whole [rolling restart](../docs/operations.md#grow-shrink-upgrade), 931 s | 104: 14.8, 19.0, 24.1 | 581: 14.4, 25.4, 32.7 | 6.4 | no copy moved |
| 962 s | 110: 14.2, 18.8, 20.2 | 607: 14.3, 24.0, 32.9 | 5.2 | no copy moved |
| 1,018 s, with a machine lost | 122: 13.2, 18.7, 19.0 | 706: 20.8, 316.7, 380.4 | **298, missed** | 356 |
| a node destroyed, on the object store | 140: 14.0, 19.1, 19.5 | 96: 13.6, 21.4, 21.4 | 2.3 | |

![Each run's wait against the time at which it was due, in ten trials. The faults are red.](figures/fault-waits.svg)

- **The miss.** Eight minutes into that restart, while the seventh node was warming up, the second machine vanished. Its host may have taken it back; it had 2.7 GiB resident when last seen, three minutes before.
  The restart went on, so each further node that stopped left some 50 runs with one copy. Those are repaired without a limit, and ten machines did that besides the night's work, a few with nearly full disks. Runs queued
  up, and some had to be read again behind newer ones. None was lost, and the longest wait until then had been 34 s. There was no time to repeat the trial, so only two rolling restarts were undisturbed.
- **Repair** of about 18 GB takes 11 to 14 minutes, and so outlasts the period that counts. The longest waits in the rest of it were 24 to 27 s. It was not timed at full load, where it should take about twice as long.
- **The leader** gets a run only when no other node is idle, so it seldom has one to lose at this load. All nodes had a session again 4 to 5 s after it was destroyed.
  These trials came second on their clusters: two after a rolling restart, and one after a destroyed node had been repaired and replaced by an empty one.
- **Before** [the second round of changes](waits.md#the-second-round), a node added 9.7, 12.5 and 8.9 s and the leader 14.0, 7.7 and 7.9, on the faster machines. Repair then took 10 minutes, with waits of up to 43 s.
- **The stored runs** were copies of the same three, and had no checks.
- **The object store** was S3Proxy on the client's four-core machine, without TLS, with one copy and no stored runs. A real one does more.

```sh
java -cp "$JAR" bench/Steady.java URLS CREDENTIALS suite.toml store:24:1000 *.tar
java -cp "$JAR" bench/Steady.java URLS CREDENTIALS suite.toml open:26:420 *.tar
java -cp "$JAR" bench/Steady.java URLS CREDENTIALS suite.toml rate:0.56:2400 *.tar > log   # and inject the fault meanwhile
bench/fault-waits.py --trial "a node destroyed" log BEGAN ENDED --svg waits.svg
```

## 1.0, on yardstick runs

None of this has been measured again for 2.0.

### One machine, against the baseline

Commit `ee14593` and the baseline (`a517e4f`) took turns, three times each, on an otherwise idle 32-core machine, with
six yardstick runs from new seeds. All three results are given. The cluster is 12 nodes pinned to a core each, with TLS and
their data in memory, so no disk's speed is in these figures; each of its measurements lasts only 20 s.

| | bar | baseline | 1.0 | |
| --- | --- | --- | --- | --- |
| six runs on one core, start-up included, seconds | | 20.3, 18.4, 17.6 | 10.1, 10.5, 10.9 | 1.7 times as fast |
| the same, against `zstd -t` | 15; far goal 8 | 15.3, 14.6, 14.2 | 7.8, 8.7, 8.4 | met; the far goal in one of three |
| resident memory, MiB | 1,024 | 1,621, 1,584, 1,518 | 760, 758, 756 | met |
| the cluster's runs an hour a core | | 1,470, 1,485, 1,665 | 2,145, 2,160, 2,100 | 1.4 times as many |
| its CPU for a run, against a local check | 1.35 | 0.80, 0.76, 0.74 | 0.99, 0.93, 0.98 | met |
| an ad-hoc query on an uncached run, against `zstd -t` | 4 | | 2.9, 3.0, 3.2 | met |
| the same under full load, against idle | 3 | | 1.88, 1.73, 1.93 | met |
| throughput with 80% of uploads sent to one node | 0.80 | | 1.04, 0.99, 0.95 | met |
| the leader killed at 70% load adds to the slowest 1%, seconds | 10 | | 2.9, 1.6, 0.7 | met |
| another node killed, 5 s after that one has restarted | 10 | | 6.2, 4.6, 3.9 | met |
| the next leader killed, 5 s after another restart | 10 | | 5.3, 3.9, 5.1 | met here, but see below |

- **A leader's death just after another node's restart can miss its bar.** Three runs of `3defaf4`, one small fix earlier, gave
  **11.4**, 9.6 and 5.6 s, and a trial of the final code on a busy machine had one wait of 12 s. The election takes about a second.
  The rest is the restarted node, whose code is not compiled yet; see [scheduling](scheduling.md#a-cold-node).
  Those three runs also gave 8.3, 9.4 and 8.5 times `zstd -t`, and 1.09, 0.93 and 1.00 for the CPU.
- The CPU ratio flatters the cluster: the local figure includes starting and compiling, and the nodes were warm.
- Skew was once 0.87, 0.77 and 0.79. Much of that was the benchmark, whose short window measured the first burst. With a suite
  of one cheap query, the harder test, the code's own gain is from 0.74 to 0.90; see [hot-node](hot-node.md).
- Logs were stored as uploaded, at 14 bytes an event; [stored-form](stored-form.md) has what changed since.

```sh
bench/one-core.py RUN...                     # as of 0a21eca; add --launcher ../baseline/cutcheck for the old version
bench/cluster.py --secure --dir /dev/shm RUN...
```

In this comparison the cluster's reports were checked against the local ones. `one-core.py` also has the independent
checker confirm every verdict, but that was turned off here (`--no-verify`) to save time. It was on for `3defaf4`, which has the same detectors.

### One hard search on many nodes

| 16 one-core nodes against one | bar | pinned to cores of one machine | separate machines, TLS |
| --- | --- | --- | --- |
| `possibly`, 50 billion cuts with 90% in one region | 12 | 13.4, 13.8, 13.9 | 12.5, 14.8, 12.7, 14.1, 13.7, 14.8 |
| `definitely`, a wall across 214 million cuts | | 9.0, 10.3, 11.1 | 5.1, 8.2, 7.2 |

The commands are `bench/spread.sh` and `bench/spread.sh definitely`; [the journal](spreading-a-search.md) has the commits.

### Real machines

One core and 4 GiB each, five of them ZooKeeper servers, TLS on every port, real disks. The night comes as one burst to nodes that have
just started, about 20 runs a machine. The uploading clients run on the same cores, and their CPU counts against us. Every
verdict was compared with its planted truth. These nights were not repeated after the later changes to repair and to passing uploads on.

| machines | commit | runs | first upload to last verdict | runs an hour a machine | median wait | slowest 1% | wrong | incomplete |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | `d995764` | 240 | 123 s | 586 | 9.2 s | 47.5 s | 0 | 0 |
| 12 | `9bbd51b` | 240 | 114 s | 633 | 7.7 s | 48.4 s | 0 | 0 |
| 200 | `9bbd51b` | 3,900 | 68 s | 1,038 | 6.8 s | 31.2 s | 0 | 0 |
| **1,000, one destroyed** | `9698873` | **20,000** | **117 s** (bar: 600) | 616 | 7.5 s | 28.3 s | 0 | 0 |

![The night on 1,000 machines](figures/night-1000.svg)

![The night on 200 machines](figures/night-200.svg)

- **200 against 12 is 164% a machine** (bar: 85%), but it is no gain from scale. Of 12 machines five are also ZooKeeper servers, and
  processors differ by up to 2 times between lots: a node spent 3.0 s of CPU on a run at 12, 1.7 s at 200 and 1.8 s at 1,000.
  Each size was run once on that code. The better evidence is 1,000 against 200: in the middle half of the night they
  decided 1,270 and 1,360 runs an hour a machine.
- **At 1,000, 99% of the runs were decided by 69 s.** The network had lost links of 17 machines, which we had not planned, and
  the last four runs were all one client's, which had one of those among its three servers. Afterwards no run lacked a copy, and
  the summary of the whole batch (12 MB) took 0.8 s. `/v1/cluster`, which asks every node, took 13 s; it now [stops after 2 s](scale.md).
- At the rate of 12 machines, 20,000 runs would take 2.6 hours (target: 8).

```sh
# on every machine
cutcheck node --data DIR --listen 0.0.0.0 --keepers K1,K2,K3,K4,K5 --credentials CREDENTIALS
# on each of N machines, I from 1 to N; prepare before starting the node, as both want memory
cutcheck load-test --seed S --runs 20000 --full-size --share I/N --dir runs --prepare
cutcheck load-test --seed S --runs 20000 --full-size --share I/N --dir runs --server THREE_OTHER_NODES \
  --cacert ca.pem --token-file write.token --cores 1000 --start-at UNIX_SECONDS --json > share.json
# then
cutcheck load-test --merge share*.json && bench/plot-night.py TITLE share*.json > night.svg
```

### Where it runs out

With 1,000 sessions and 280,000 stored runs on one machine, five one-core ZooKeeper servers carried 450 to 600 runs a second, and read a
batch of 20,000 in 0.2 to 1.1 s. A machine decides about 0.37 runs a second in a burst, so **one ensemble runs out at about 1,200
to 1,600 busy machines**, or at about a million stored runs; both are extrapolated. See [zookeeper](zookeeper.md).

The time for each class of query is in [planning](planning.md).

## Longer runs, and a hot shard

![Time against events](figures/scaling.svg)

With only the quick compiler, and once that has done its work, a process needs 9.0 s for a payments run. From 250,000 events to 4 million, 16 times as many, the time grew 10.8 times.
The last doubling cost 1.8 times, and **2.8 times** for `backpressure`, where [a few inboxes come too near the bound](counters.md#second-round) for the cheap proof.
With half of all payments on one shard the time was 8.3 s against 9.0.
This is `c0ad2bb7`, measured once, on a very busy machine. [The table](figures/scaling.md) has every question.

## An early 3.0, on 200 machines and 1,000 light nodes

**200 virtual machines** of one core and 4 GiB, five of them keepers, with TLS and default flags, got 4,000 payments runs evenly over nine minutes. The last verdict came after 555 s, and every report equalled the local one.
The nodes were new. Their traffic went through tunnels on their own cores, and their processors differed by up to twice. It was run once, with ten clients of `bench/Steady.java … night:0.7407:540` sending three runs in turn.

| seconds from upload to report | median | slowest 1% |
| --- | --- | --- |
| the first half minute | 50 | 88 |
| the third and fourth minutes | 11.7 | 24.6 |
| the 40 s in which the catalog's leader was destroyed | 12.6 | 24.8 |
| then ZooKeeper's | 14.2 | 29.0 |
| then a node that checks | 11.5 | 21.8 |

The leader's process used a third of its core, and the batch's summary took 0.9 s.

**1,000 light nodes** (`bench/Thousand.java … 1000 night:20000:570:catalog`) check tiny runs that sleep for 12 s, against three real one-core keepers with TLS. One night of 20,000 runs and 49 questions took 583 s, with every verdict right.
The leader used 44 to 65% of its core, and the other keepers about 40. It was frozen in the middle, and **the slowest 1% rose from 13 to 28 s** for half a minute. The two that were left carried the rest at about 50%.

## Benchmarks that were deleted

Older entries name `Classes.java`, `Sums.java`, `Witnesses.java`, `calls.py`, `certify.py`, `each-query.py`, `peaks.py`, `reading.py`, `respell.py`, `scaling.py` and `topologies.py`.
Each had answered one question, and `guard.py`, `spellings.py`, `CheckerCosts.java` and `farm.py` now cover their ground. They are in `bench/` at `801f7b2c`.

## 3.0 on six nodes

Six warm one-core nodes with TLS took two healthy runs in turn, on new seeds. 2.1 and 3.0 (at `c216825c`) alternated three times on an AMD EPYC machine of 32 cores, where the measurements ran side by side on separate cores.
Every report equalled the local one, and every verdict was confirmed in full. The gain is that of the medians, and **a miss is bold**.

| | 2.1 | 3.0 | gain | bar |
| --- | --- | --- | --- | --- |
| payments, runs an hour a core | 390, 380, 380 | 580, 510, 470 | **1.34** | 1.6 |
| the nodes' CPU seconds a run | 9.2, 9.2, 9.5 | 6.2, 7.0, 7.6 | 1.31 | |
| Tollgate, runs an hour a core | 180, 180, 180 | 440, 430, 390 | 2.4 | 1.8 |
| the nodes' CPU seconds a run | 17.4, 18.0, 18.1 | 8.0, 8.5, 9.5 | 2.1 | |
| a payments run of 20,000 events in a warm process, CPU ms | 122, 127, 132 | 99, 99, 94 | **1.28** | 2 |
| a local `check` of payments on one core, most MiB resident | 1,194, 1,190, 1,194 | 1,153 each time | | no more |
| the same, of Tollgate | 1,456, 1,466, 1,466 | 1,251, 1,249, 1,248 | | no more |

A rate counts only the 18 to 58 runs of one minute, so the CPU seconds are the steadier figure. [The journal](fixed-costs.md#the-whole) has every run, and the reasons for the misses.

```sh
bench/cluster.py --nodes 6 --secure --seconds 60 --only cpu RUN...
taskset -c 0 java -cp "$(CUTCHECK_PRINT=jar ./cutcheck)" bench/SmallRuns.java 6 150 RUN...   # with a node's collector and inlining flags; the last round counts
```

## 3.0 on a system that nobody tuned for

[A simulator of a mobile network](blind-system.md), with 41 questions, was written from the contract alone after the tuning. Both versions fully decided every run. Each figure is one `check` on one core of a busy machine.

| CPU seconds | 2.1 | 3.0 | gain | bar |
| --- | --- | --- | --- | --- |
| three healthy runs | 57.4, 59.7, 51.3 | 32.4, 29.4, 27.6 | **1.88** | 2 |
| a run with bugs | 42.4 | 17.4 | 2.4 | |

Of 267 questions about [five other new systems](lockstep.md), 34 stay `incomplete` or take over 5 s. Most are counts or peaks whose members span unordered processes.

## The night, on 484 machines

**20,000 runs were decided in 573 s, with the catalog's leader destroyed in the middle.** Sixteen clients sent four runs in turn, evenly over 560 s (`night:2.232:560`), and every tenth upload had bugs.
The nodes had first had 150 s at half that rate. This is `1c3dc560`, run once. The times are from fifteen of the clients. 1,000 machines were not to be had.

| seconds from upload to report | median | slowest 1% |
| --- | --- | --- |
| new nodes' first half minute, before the night | 47.8 | 72.4 |
| the whole night | 10.2 | 22.4 |
| the two minutes before the fault | 9.7 | 17.9 |
| the 40 s in which the leader was destroyed | 15.1 | **30.8** |
| afterwards | 10.0 | 17.3 |

- **The leader's death added 13 s, where [P87](../docs/promises.md#copies-and-faults) promises 10 and the bar is 5.** Nothing was recorded for 5 s, and the new leader's core was full for ten more. One healthy node lost its session.
- **A one-core leader has little slack.** Its process took half of the core, and with the network its machine was about 80% busy. The machines that checked were 67% busy.
- All nodes were ready 75 s after the first had started. With the warm-up's runs the batch had 22,688; its summary took 1.9 s, and its first digest **8.1 s**.

## 3.0, 3.1 and early builds of 4.0, on one machine

The manual had these until [4.0 was measured](figures-of-4.md). The graphs, the longer runs, the small runs and the light nodes are of 3.0 or 3.1.

### A night on six nodes

Six warm one-core nodes with TLS took two healthy payments runs in turn, on new seeds. 3.1 and 4.0 (at `ebc0b891`) alternated three times on an AMD EPYC machine of 32 cores, where the measurements ran side by side on separate cores.
Every report equalled the local one. The gain is that of the medians, and **a miss is bold**.

| | runs an hour a core | the nodes' CPU seconds a run | gain in runs | bar |
| --- | --- | --- | --- | --- |
| 3.1, compressed JSON, two clusters | 420, 435, 465; 435, 465, 450 | 8.2, 8.0, 7.6; 8.1, 7.8, 7.6 | | |
| 4.0, compressed JSON | 390, 495, 510 | 8.4, 7.1, 7.3 | **1.12** | 1.5 |
| 4.0, column logs | 780, 765, 735 | 4.6, 4.7, 4.8 | **1.73** | 2 |

A rate counts only the 26 to 52 runs of 40 s, so the CPU seconds are the steadier figure.

```sh
bench/cluster.py --nodes 6 --secure --seconds 40 --only cpu RUN...
```

### A system that nobody tuned for

Two simulators in `bench/systems` were each written with 60 questions, a quarter of them peaks, and [tried only once they were finished](two-blind-systems.md).
Each figure is the mean CPU of ten healthy runs, each checked cold from plain JSON on a core of its own (`bench/decided.py`). The versions alternated three times. 3.1 was spared the two questions of each that it can't parse.

| | fully decided | CPU seconds a run | runs an hour a core; the bar is 100 |
| --- | --- | --- | --- |
| a stock exchange, 3.1 | 0 of 10 | 177, 216, 149 | 0 |
| the same, 4.0 at `ebc0b891` | 10 of 10 | 62, 59, 54 | **58, 61, 67** |
| an edge cache, 3.1 | 0 of 10 | 161, 130, 123 | 0 |
| the same, an earlier 4.0, at `7075dbf9` | 10 of 10 | 104, 103, 101 | **35, 35, 36** |

Three peaks take half of the exchange's time. A stream processor, on which the solver was tuned, is fully decided on one seed and not on another.

### Small runs' waits

`bench/waits.py`, on one-core nodes with TLS on one busy AMD EPYC machine ([the runs](small-waits.md)).

| | bar | measured |
| --- | --- | --- |
| the slowest 1% of single small runs, on three nodes with nine payments runs open | 5 s | 1.3 s |
| a whole `submit --wait` of 50 small runs beside those, with its own start on the nodes' cores, which is about half; alone it takes 2 to 3 s | 5 s | **6.5 to 10.4 s** |
| a warm, idle node's share of a core; a keeper's | 1% | 1.0%; **1.7%** |

Each is one run.

### Faults and overload

Four one-core nodes without TLS and their client shared four cores of a busy AMD EPYC machine. Small payments runs were sent singly, with 202. Faults met 40% to 60% of capacity, at which the slowest 1% of verdicts take about 0.5 s.
Each figure is from one run ([faults](quick-failover.md), [overload and scale](one-queue.md#at-scale-and-under-overload)).

| | bar | measured |
| --- | --- | --- |
| the slowest 1% when the catalog's leader is killed; is frozen | 3 s more | 1.6 s; 2.9 s |
| when ZooKeeper's leader is frozen; another node is | 3 s more | **4.0 s**; 3.1 s |
| when any one node has a tenth of a core; has syncs of 2 s | 5 s more | up to 4.4 s; up to 3.7 s |
| verdicts a second at 2.5 times capacity; at 3 times and more | 90% | 100%; **50% to 87%** |
| 900 runs behind 25 s of another batch's, against their time alone | 2.5 | 1.9 |
| what the leader's death adds, with 2,000 light workers, three keepers and 300 tiny runs a second on those cores | 3 s | **3.6 s** |

Up to 2.5 s of a freeze are the client's own, until it leaves the silent node.

### Light nodes

`bench/Thousand.java` has light nodes check tiny runs that sleep for 12 s, against three real one-core keepers with TLS, all on four cores. Every verdict was right, and no session was lost.

| seconds that a frozen leader adds to the slowest 1% | the catalog's | ZooKeeper's |
| --- | --- | --- |
| 600 nodes, 20 runs a second | 4.4 | 3.0 and 3.5 |
| 1,000 nodes, 33 runs a second, before [the last two changes](thousand-nodes.md#a-leaders-death-again) | not measured | **9** |

### Deadlock, isolation and registers

`taskset -c 0 bench/graphs.py --seed 71203`: healthy runs of 512 processes with Zipf-hot keys, a fresh process for each question, and a heap of at most 4 GiB. Each was measured once, on a busy machine, where
reading a run took 1.0 to 2.8 s. Times are seconds to decide and confirm in full, and in brackets the ratio to that process's reading. The aim is 3.

| question | events | no skew | `skew = 500` |
| --- | --- | --- | --- |
| deadlock | 2 million | 2.4 (1.4) | 5.2 (3.5) |
| read committed | 2 million | 15.1 (8.7) | |
| serializability | 2 million | 21.8 (18.2) | |
| `possibly not linearizable` | 2 million | 5.7 (3.1) | 8.1 (2.9) |
| the same, of a quorum | 2 million | 5.4 (3.8) | 7.6 (5.2) |
| the same, a million operations on one key | 3 million | 4.6 (1.8) | 5.5 (4.6) |
| the same, on 1,000 keys | 3 million | 5.5 (5.3) | 10.7 (8.6) |
| `definitely not linearizable` | 2 million | 4.7 (1.7) | 4.1 (3.5) |
| the same, from the clients' logs alone | 2 million | `incomplete` | 4.9 (4.4) |

The low ratios for registers come from slow readings; about 4 is usual. The million operations on 1,000 keys took 6.9 s of CPU with reading, and 12 to 19 s under heavier load.
Ten times the events took two to ten times as long. [The journal](graphs.md#second-round) has repeated runs, and says where the time goes.

### Longer runs

One node on one core, with the heap that 16 GiB give it (`JAVA_OPTS=-Xmx9600m cutcheck node --copies 1`) and the default limits, confirmed every verdict of these runs from `submit --wait`.
It reached 9.8 GiB resident. Each long run was measured once, on a busy machine, between two short ones on the warm node. The bar is 12 times their mean.

| seconds of the node's CPU | 2 million events | 20 million | ratio |
| --- | --- | --- | --- |
| payments, seed 5 | 5.2, 4.0 | 53.8 | 11.7 |
| payments, a new seed | 4.0, 3.7 | 36.7 | 9.5 |
| Tollgate, seed 5 | 6.9, 8.5 | 99.1 | **12.9** |

[An earlier trial](waiting-for-memory.md#long-runs) of nearly the same engine gave 7.6 for payments and 9.9 for Tollgate.

### Small runs

One run of `bench/farm.py FOLDER`, on a busy machine: three new nodes with one core each, on disks and without TLS. The client shares their cores. Runs have a median of 1,000 events and 11 questions, and every verdict is checked.

| with 100,000 runs | |
| --- | --- |
| `submit --wait`, with a heap of 400 MB | 308 s, and 8.1 ms of the nodes' CPU a run |
| gate, digest and home page on a node that has just restarted, three times; the aim is 5 s | **5.8, 7.2 and 8.6 s** |
| deleting the batch, just after all nodes' start; the aim is 30 s | **36 s**. Single runs meanwhile waited 5 s at most |

| with one `PUT` for each run (`--runs 8000 put put`), ms of the nodes' CPU a run | 2.1 | now |
| --- | --- | --- |
| the first 8,000 | 100 | 35 |
| the next 8,000 | 84, on a busier machine | 19 |

The 6 million runs below were [filled through the catalog's commands](six-million.md) (`fill`), with tiny files.

| | |
| --- | --- |
| 15,000 runs through `submit`: on an empty cluster; with 6 million stored; on a bucket with 30 ms added to each request | 129 s; 129 s; 124 s |
| with 6 million: a killed node, until it is ready | 9 to 12 s |
| the same with an empty folder | 117 s, and about four minutes until it has its rows |
| deleting a batch of 100,000 | 23 s. Single runs meanwhile waited 8.4 s at most |
| a listing with its count, by a batch, a tag or a prefix | 0.1 to 0.4 s |
| a node's resident memory at most; a keeper's rows; a snapshot | 2.5 GiB; 1.7 GB; 1.0 GB |
