# Uploads and slow nodes

**Problem.** On [500 real machines](where-the-time-goes.md) clients took the nodes in turn, and copies went by hash, so the slowest nodes set the pace. Workers idled 48%, 18% of uploads were sent again, and the slowest 1% waited 116 s.
A job moves off a slow machine. An upload can't once its bytes are there, so the choice must come before them.

## What was built

| step | why this form |
| --- | --- |
| a client chooses the node with the fewest of its uploads open | by itself it is weak: with 44 open and 90 nodes, each client only keeps off a node while it has one there, and 25 clients can still have one each |
| it asks that node whether it would wait over 1 s, the next 2 s, and so on | every write already asks for a position, so that is no further call where there is room. A refusal comes before the catalog's barrier, and costs the leader nothing. A late answer counts as one |
| it leaves a node at six times the time of its latest uploads | in a burst or an outage the latest are slow too, so nothing is sent twice then |
| a replica declines a new copy beyond a limit of six, which each late copy halves | the writer asks a spare, and comes back to insist if there is none. So nothing becomes unavailable, and zones still come first |
| a large upload's command is repeated for 20 s while the catalog is late | it was given up after 8 s, and its three copies discarded |
| a client probes all nodes together at most 40 times a second | it was twice a second each |

Not chosen, by reasoning alone:

- **A fixed number of uploads for each node, and 503 beyond it.** The backlog then waits at the clients, which retry at random. At a mean wait of 15 s the slowest 1% would take 70.
- **`Expect: 100-continue` for our own clients.** Python's library lacks it, and a refusal costs the connection. Others get it: a node whose line is 30 s long refuses before it reads.
- **A lower priority for checks.** They already run at a niceness of 5, which leaves storing three quarters of a contested core, and the bar on overload wants more for verdicts, not less.

`submit`, `load-test` and `bench/Steady.java` share this code. Python has the first two steps.

## Measurements

[`slow-node.py`](trials/slow-node.py): six nodes with TLS on three cores, two cold clients with 24 runs open each, and 300 payments runs of 7 MB as columns. One node is stopped for 85% of each tenth of a second.
The machine's load was 35 to 45 on 32 cores. **Each row is one run,** so only the large differences count. Every report equalled the local one.

| | all decided, s | slowest 1% of acknowledgements, s | uploads that the slow node took |
| --- | --- | --- | --- |
| before | 93 | 36 | 49 |
| all but leaving a node, and with a fixed limit of five copies | 65 | **44** | 10 |
| all | 64 | 20 | 11 |
| all, again, on a busier machine | 80 | 26 | 10 |
| the same with no slow node | 83 | 16 | 51 |

The second row was a wrong guess: I had taken asking first for enough. Its tail was probably the clients' first burst, which came before the node knew that it was slow. In the last two rows nearly all of the 20 slowest were of that burst.
**Declining copies did little here:** the slow node ended with 194 and 214 files, and the others with 202 to 247. Its copies were seldom late. `SlowReplicaTest` shows the mechanism with copies that take 20 s.
The late catalog and the probes were not measured; `LateCatalogTest` has the first.

[`slow-sync.py`](trials/slow-sync.py): three nodes, runs of 20,000 events through the real client, and a follower whose syncs take 2 s for 30 s.

| runs a second | slowest 1% of verdicts, before; during | of acknowledgements, during |
| --- | --- | --- |
| 6, perhaps half of capacity | 0.2 s; 0.7 s | 0.3 s |
| 20, over capacity | says nothing: there was a backlog of 50 s | 0.9 s |

[It had been 6.3 s more](early-answers.md#measurements), with a client that chose nodes at random. Such a client still waits that long.

## Next

- When the catalog is late for all, each upload gives up one or two calls for a position, and so their connections. Whether that slows the recovery from a lost leader was not measured.
- A slow node's refusal of a copy can come after the majority. The copy is then left to repair, on that same node.
- The tar is still read five times: for two sends and three read-backs. Sending from the buffers as they arrive would save about 40 ms of a run's 1,700, and would tie an upload to the pace of its slowest replica.
