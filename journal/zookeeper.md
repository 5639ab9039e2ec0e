# ZooKeeper for all agreement, and how far one ensemble goes

## The problem

Nodes must agree on which runs exist, who holds them and who is alive, with no master and up to 1,000 of them. We will
not write consensus, membership or leases. The design tried three engines, each as three one-core processes with fsync
(short runs on one busy machine; repeats varied by up to 2x):

| | ZooKeeper 3.9.6 + BookKeeper 4.18.2 | Ratis 3.3.0 | Ignite 3.1.0 |
| --- | --- | --- | --- |
| small commits a second | 6,230 | 1,520 | 4,200 to 4,700 |
| CPU seconds for a 10 MB blob | 0.34 | 0.25 to 0.56; 0.10 to 0.20 streamed | 0.56 to 0.85 |
| stall when the leader is killed | 0.8 to 3.5 s; blobs up to 11 s | 2.2 to 4.6 s | 13 to 31 s |
| blob writes with 2 of 3 nodes | fail | yes through the log, stored twice | yes |
| back with an empty disk | safe only with a flag | stuck until the leader restarts | hung the cluster in 1 of 3 tries |
| back with an old disk | lost an acknowledged write | lost 100 of 201 | not tried |
| other | 12 blobs stayed at one copy | a torn log stopped 3 of 115 restarts | 141 MB of jars, 22 s to start |

ZooKeeper was the fastest at small records and the quickest to fail over, and the only one with sessions and watches for
many clients. None was good at blobs, so traces are plain files outside it. None was safe with an old disk, so that is
ours: [old-disks.md](old-disks.md). Spark and Flink were set aside on paper, as they store nothing and have one scheduler.

## The catalog under 1,000 nodes

`bench/Catalogs.java`: five keeper processes, each on one core with a 2.8 GiB heap; 280,000 runs in the real records;
1,000 real sessions with their watches, in one further process. The traffic is a model of a node's: five writes and
their reads for each run, the store's patrol, and a summary of a 20,000-run batch every five seconds. The machine was
shared, at a load of 25 to 120 on 32 cores, so times are pessimistic and noisy. These are all four runs, in order:

| | 1: plain, serial collector | 2: TLS, G1 | 3: TLS, G1 | 4: TLS, G1 |
| --- | --- | --- | --- | --- |
| 1,000 nodes start at once | 8.8 s | 10.9 s | 14.1 s | 41 s |
| busiest keeper: idle, 70 and 300 runs a second | 7, 29, 64% | 11, -, 73% | 13, 44, 45% | 13, 39, 65% |
| a run's calls at 300 a second: median, slowest 1% | 13 ms, 0.06 s | 15 ms, 0.2 s | 43 ms, 2.6 s | 19 ms, 0.09 s |
| beyond that | | | 600: slowest 1% 11.5 s, 65 runs failed | 450: 74%, slowest 1% 0.2 s |
| reading a night for its summary | 0.2 to 0.3 s | 0.2 to 0.8 s | 0.2 to 1.1 s | 0.3 to 0.6 s |
| leader killed: slowest 1% of runs | 4.8 s | 7.8 s, 48 runs failed | 3.3 s | 3.7 s |
| leader killed: every node knows | 9.8 s | 10.7 s | 7.7 s | 7.6 s |
| healthy nodes that lost their session | 2 | 1 | 0 | 0 |
| a keeper restarts and is ready | 13 s | 15 s | 12 s | 14 s |
| all keepers killed, until all nodes are back | 24 s | 49 s | 36 s | 62 s |
| live heap, and one full collection | 603 MiB, 5.1 s | 560, 1.3 s | 579, 1.2 s | 574, 1.6 s |

**One ensemble of one-core keepers runs out at 450 to 600 runs a second**; the ten-minute night is 33. A run costs the
leader about 2 ms. **Its heap runs out near a million stored runs**, at 2.1 KB each (extrapolated), and that comes first:
it is 14 nights of 70,000. So ten times the target needs keepers with 16 GiB, or runs hashed over several ensembles,
which is not built. Sessions are cheap: 1,000 idle ones take about a tenth of a core.

## What the benchmark showed

- **A new leader writes a snapshot before it serves**: 250 MB and 2.8 s. Its logs hold the same, so it no longer does
  (from run 2). Each keeper also re-reads its newest log before it votes, which took up to 1.7 s; logs are now cut every
  5,000 transactions (from run 3). A leader's death now costs 0.7 s of election.
- **The client rests a second after each round of servers**, on top of a random pause. With that it reconnected after 5.8
  of its 6 seconds, a hair from expiring all 1,000 sessions. The rest is gone.
- **Curator ended healthy sessions.** I blamed the busy machine, wrongly. A log line showed it giving up a session that
  was connected: after a slow first connection it can stay "suspended", and six seconds later it expires the session
  itself. `Session` now tells it otherwise.
- **The serial collector**, Java's choice on one core, stopped the leader for 5 s and caused an election. That was a
  forced collection, but one will come. So nodes use G1.

## Membership

| option | cost to the keepers of one change among n nodes |
| --- | --- |
| each node watches the list, and reads it again (the usual recipe) | n lists of n names: 60 MB at 1,000 |
| a cache with a watch on each member | n notices and n reads, and n² watches |
| each node polls, the more seldom the larger n is | constant, but a death is news only seconds later |
| **one persistent watch, with the whole record in the znode's name** | n notices of about 100 bytes, and no request |

The last is the one built. It still makes half a million notices when 1,000 nodes start together, so a node that hears 16
in a second drops its watch and polls until the storm is over (from run 4). I expected a clear gain and did not find one.
Side by side, once each, at a load above 100: the start took 13 s without it and 22 s with it (43 and 42 s under TLS),
limited by the one process that plays all nodes; recovery from a full outage took 16 s without and 9 s with, and 8 against
6 CPU seconds a keeper. Under TLS neither had recovered when that trial was stopped, some 45 s on. It stays because it
bounds what a node can be sent.

Those slow recoveries are most likely TLS handshakes that time out and are begun again, which a starved client process
makes worse than real machines would. An attempt now gets 2 s instead of 1.2 s with five keepers. That change is not
measured.

Three more changes aim at that storm. A keeper that isn't serving drops a connection before the handshake. One that is
takes 64 handshakes at a time and drops the rest. And a node with no session to save waits a random time, up to 8 ms for each
member (`Pacing`). The same benchmark with 2,000 runs under TLS, in turn, at loads of 30 to 140:

| | before | after |
| --- | --- | --- |
| 1,000 nodes start at once | 12.8 and 21.1 s | 14.5 and 14.9 s |
| leader killed: sessions lost | 0 and 0 | 0 and 0 |
| all keepers killed, until all nodes are back | 23.7 and 25.5 s | 31.1 and 25.0 s |
| sessions lost in that | 759 and 938 | 394 and 235 |

Two pairs are too few, and **recovery is no faster**; more sessions seem to survive it. An earlier pair, with the "after" at about
twice the load, took 25 and 78 s. Run side by side at a load of up to 300, both lost about 880 sessions to a leader's death and took 80 s, so
keepers that are starved of CPU still collapse. I had blamed the handshakes. A profile of one keeper during the start gave them a
third of the samples in Java code, but **the JIT compilers took 14 of its 25 CPU seconds**. That JVM had none of the launcher's
flags. A second core for each keeper should help more than any of this; it was not tried.

**The limit of 64 handshakes never worked.** A test meant to show that a stranger's idle connections take those places passed
without any fix: ZooKeeper 3.9.6 reads the setting before it knows that the port is secure, and so leaves it off. Whatever was gained above
came from the other two changes. The setting is gone, since a working one would let 64 idle connections shut out every node.

A session lasts 6 s, and a silent leader is given up after 3 s. With the leader cut off in a network namespace, writes
went on after 5.6 to 6.6 s and its checks were free to take over after 9.4 to 9.7 s (three tries; 10.3 to 10.6 s with 4 s).
