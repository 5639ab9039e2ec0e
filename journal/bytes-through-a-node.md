# A run's bytes through a node

**Problem.** On one-core machines a night of payments runs cost 7 s of a core for each, and the bar is 5.3. Storing took 1.2 s of that, and a node's samples were a fifth SHA-256.

**Method.** One-core nodes with TLS on one busy machine (a load of 10 to 40), one full-size payments run as column logs (24 MB) under new names, and clusters that took turns: [`turns.py`](trials/bytes/turns.py).
Profiles are from `perf`, which sees the kernel, and from JFR's samples of CPU time. Turns differ by a tenth, so most gains below are too small to show in a whole run's seconds, and are counts or samples.

## What the fixes since 4.0 cost

| seconds of three nodes for a run, in turns | 4.0 | before these changes |
| --- | --- | --- |
| one trivial question | 2.52, 2.34, 2.31, 1.98 | 2.56, 2.14, 2.18, 1.88 |
| the real suite | 9.41, 8.09, 8.55, 8.26 | 9.09, 7.26, 8.86, 8.26 |

**Nothing that can be measured,** and the same bytes were read and written. Hashes that name results, receipts, identity and late leases are not among the 40 largest items of a profile. Keeping room for reports looks at the disk ten times a second, which by the cost of a wake-up is about 0.2% of a core.

## Passes over each byte

| | SHA-256 | CRCs | written | read from a file |
| --- | --- | --- | --- | --- |
| the node that receives it | 1 | 2 | 1 | 1 back, and 1 for each send |
| a replica | 1 | 2 | 1 | 1 back |
| the node that checks it, besides | 1, **now 0** | 2 | | 3: before, to parse, after |
| the scrubber, at 8 MiB a second on every node | 0.8 of all three copies at 6.7 s a run, **now 0** | the same | | the same |
| a worker | 1 | 2 | 1 | 2: to parse, after |

The roofline here, for three copies, in ms: SHA-256 72, AES-GCM 25, the CRCs 10, and the kernel about 70 for files and 80 for the loopback. That is 260. All paths of the bytes took 370, of which copies within the JVM were 23.
So the rest of a node's serving is not its bytes.

## What each change gains

| | by itself |
| --- | --- |
| a node remembers the checksums of its last 4,096 copies, and a job's first read goes by that | one SHA-256 of 24 MB: 24 ms |
| so does the scrubber | it had a tenth of a busy node's samples outside checks, and SHA-256 is two thirds of a pass: about 50 ms |
| a check's verdicts so far are saved after 5 s of computing, and not 2 s of the clock | blocks of the catalog for a run of 8 s: 10.9, 11.7, 10.3 became 5.8, 5.8, 5.6. A check of under 5 s stores one report, where it stored up to three. A crash may cost 5 s of finished questions, and not 2 |
| several TLS records go to the socket at once ([`Sends.java`](trials/bytes/Sends.java)) | both ends of one transfer on three cores: 92, 86, 89 ms became 67, 75, 64, in half as many packets. On one core, where the kernel gathers them anyway: 61, 64, 65 became 60, 62, 60 |
| the digest of a run's events sorts only patches that are out of order | about 30 of 270 ms |
| a large run waits for a node that holds it | see below |

## Checking a run where it lies

In simulation, with the real queue, jobs of 4 s and no workers. Cores were 99% to 100% used, before and after. A single figure is from before.

| share checked where it lies, by runs that are stored and undecided for each node | 1.5 | 2 | 3 | 5 |
| --- | --- | --- | --- | --- |
| 12 nodes | 67%, now 74% | **30%, now 98%** | 97%, now 100% | 100% |
| 80 nodes | 70%, now 75% | **8%, now 95%** | 97%, now 100% | 100% |
| 250 nodes | 74%, now 81% | **8%, now 96%** | 96% | 100% |

With a backlog the queue had always found a node one of its own runs. With none, each new run went to whichever node had just got room for a second job, and waited there. It now stays in the line until a replica has room or some core is idle.
The slowest wait at two runs a node grew from 10 s to 13. Below that, idle nodes take what waits elsewhere, as they should. A night that keeps many runs open gains nothing from this.

With 72 nodes and 180 workers, the nodes took no job at any load: 4.0 had spared them only from four times their cores on.

## Wrong guesses

- That copies between buffers were worth removing. Direct buffers for the CRCs would save 3 ms a run, so they were not built.
- That 16 KiB writes always make 16 KiB packets. Where sender and receiver share a core they averaged 49 KB. What the change gains through a tunnel was not measured.
- That a node's time outside checks could be had by subtracting its checking threads from its total. Threads that have ended spoil that.

## What stands in the way

1. **The digest of a run's events: 0.24 s,** half of it SHA-256 of some 170 MB of arrays. Catalogs hold those digests, so its definition is fixed.
2. **An idle node uses 3.5% of its core,** which is 0.2 s a run. It wakes 300 times a second, for some twenty loops that poll. Most bound how soon a fault is noticed, so each needs an event in its place.
3. **Lukewarm code.** Three nodes' seconds for a run that a worker checked fell from 2.7 to 1.1 over the first 64 runs, and a night gives a node only a few hundred.
4. A replica could take the writer's CRCs in place of its own SHA-256, for 48 ms a run. Then only one machine would ever have held the bytes against their name.
