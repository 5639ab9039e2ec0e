# Why runs waited on real machines

At 70% load on twelve one-core machines, the longest wait for a payments run was 34 s undisturbed, 46 to 91 s when a machine was destroyed, and
150 s in a rolling restart. [performance.md](earlier-figures.md#the-night-on-real-machines) has the figures after the changes below.

## The causes, measured apart

These were single trials of `0a21eca`, with one thing switched off at a time.

| longest wait, seconds | as it was | with a change |
| --- | --- | --- |
| a node destroyed | 46 to 88 | with repair off, 43, but for one upload that hung for 90 s in a client without probes |
| the leader destroyed | 91 | 39 with repair off and better placement |
| a rolling restart | 150 | 104 with repair off; 58 if nodes also drained, warmed up, and went half as fast |

Repair ran at normal priority and checks at nice 5, so checks got 6 to 9% of a core. A new process needed 40 to 47 s for its first check against 15,
and runs queued behind it while other nodes idled. Noticing a death took 6 to 10 s. A queueing model fed with those times gave longest waits, for a
destroyed node and a rolling restart, of 77 and 127 s; 50 and 106 with repair paced; 34 and 99 when idle nodes take work; 35 and 41 with draining and warming up too.

## The first changes

**Repair is a rate of bytes.** A turn on the core, as other classes have, does not fit: a copy takes two nodes at once, half its cost is in their kernels, and
a core that is held while the other side waits is wasted. Resting in proportion to the time taken, on both sides, multiplies the two pauses. A limit on bytes
at each end composes, since the slower end sets the pace. It holds only while the node's cores have lately been in use. The scrubber had such a limit already.
The cost is time at two copies: 566 to 631 s for 18 GB. We had expected 400, from twice the bytes over the sum of the rates; why it falls short was not measured.
Even this share shows in the waits, and is the likely cause of one of the two missed trials: the same fault on an object store added nothing.

The simulated cluster found two mistakes in the first version. A last copy waited for a throttled transfer of the same file, which had begun before the second loss.
And a run that had just got its second copy was throttled while it still held a worker of the urgent lane. Deletions have a third lane, or disks would fill behind repair.

**Validating goes first.** One permit used to cover validating and checking, so an acknowledgement waited for every check before it, and no other node could take
that run. Now the first check is an ordinary job, which is handed the trace in memory. Validating has its own place and pauses checks, but stays in the uploads' class,
so that other classes keep their shares. At 70% load a run then waited 0.0 s to be validated, and at full load 0.1 s, against 14 s to be checked. It costs one more write to the catalog. Slow acknowledgements were also all that held back a client with a whole night to send.
So a full node now holds a few uploads for up to 45 s before it says 503. Traces that don't fit a third of the memory are dropped, and those jobs let the others
pass for five minutes; in strict order most runs of an overloaded night would be parsed twice. In one `submit` of 150 runs, too short for that to tell, 67 were, at 2.4 s each.

**One thief for both stores.** `JobStealer` needed only to prefer the runs that it has, to take one urgent job at a time, and to see that a job which was taken over is waiting again.
A stolen first check is fetched and parsed again, in 5 to 7 s, by a node that had nothing to do. At full load about one run in thirty was read again.

**Silence starts a second copy of the work, and evicts nobody.** A shorter session would take slow nodes for dead ones, and move their data. Instead, after 2 s
without an answer to a knock, a forwarder turns to another peer and an awaited job is given to another node, while the first keeps its place and finishes if it can.
The Java client used to try a dead node again every 5 s with real calls, each of which lost 4 s; now only probes do.
In five of six trials, no run that was under way at the fault took over 25 s, against 17 undisturbed. The cost is a knock a second to each node that somebody waits for.

**Stopping and starting.** A stopping node finishes the checks that it has begun, since the rest of one is shorter than a new start elsewhere. A starting node
rehearses a peer's real job: a cache trained on our generator had half the gain of one trained on payments. After one rehearsal the next check still took 23 to 27 s against 14,
so there are two. A rolling restart then added 4 to 9 s and moved no copy. The cost is its length: a warm-up takes 40 to 60 s, and twelve nodes
13 minutes. We had guessed 8, and so the load of those trials ended too early.

**A member only while it can answer.** A restarting node used to join before its port was open, so two peers found it silent and replaced it: one rolling restart moved 14 GB.
The same switch takes a node out while its disk hangs. An upload that ends late is held to what it found on arrival, since no timeout could tell whether its client is still there.

**Copying.** In a profile of one node at full load, a run of 16 s cost 1.4 s on the threads that move bytes (TLS, hashing and their system calls) and 1.6 s in the kernel and the
machines' network tunnel. Hashing was a fifth of those threads' samples and already uses the processor's instructions, and promise 1 needs it on every replica. So only whole transfers can go.
A node that forwards an upload now keeps it as a replica. On the same machines at about half load, the nodes sent 2.40 copies of each run before and 2.02 after; 2 is the least.
No saving of CPU could be told from the noise. We also guessed that the fixed 1.5 s before asking a spare replica caused fourth copies, and made it grow with the file; the 2.40 leaves little room for that.

**Memory.** `bench/CheckMemory.java` collects all garbage every 0.1 s. A suite's indexes are what was missing.

| MiB | trace | live while reading; reserved before, now | live while checking; reserved before, now |
| --- | --- | --- | --- |
| payments | 214 | 186 or more; 1,024, 528 | 785; 619, 1,047 |
| Tollgate | 305 | 403; 944, 488 | 1,288; 709, 1,319 |

Holding the reader to its smaller reservation was a mistake, which only the stage times on real machines showed: Tollgate runs waited 7.8 s to be validated. The reader counts
730 MiB for such a run, so the first try failed, and the second needed the memory of a running check. With the old limit and the new reservation they wait 0.5 s.
`UploadValidatorTest` now covers it, by giving a smaller run a low estimate. A node's heap grows to its limit, so that is now 60% of the machine: 2.7 GiB resident instead of 3.0.

## The second round

With those changes a destroyed node added 9.7, 12.5 and 8.9 s to the slowest waits, and a destroyed leader 14.0, 7.7 and 7.9, where the bar is 10. We blamed repair and the election.

**Whole nodes in the simulated cluster.** Until then only the store and the scheduler ran there. Now all of a node does but its HTTP server, with the real reader and engine on a tiny run. A simulated
processor spends a payments run's time at their safe points, is slow while the process is new, and gives copying precedence. Machines differ by two times. It showed the misses at once, and then what
each long wait had been waiting for. It does not charge for calls to peers or for a trickle, and its histories do not repeat exactly from one JVM to the next.

**Repair cost far more than its bytes.** We had reckoned 5% of a core. These are single trials on one set of twelve machines, from their kernels' counters, less what the same uploads cost on eleven:

| how repair was limited | runs restored a second | cores used | core-seconds a run |
| --- | --- | --- | --- |
| a steady trickle of 8 MiB a second | 0.37 | 0.8 | 2.1 |
| bursts of 4 MiB a second, and no limit while the core is idle (`d52e9ae5`) | 0.45 | 0.6 | 1.3 |
| whole runs at full speed, with rests that make 5 MiB a second | 0.31 | 0.3 to 0.4 | about 1 |

The trickle doubled the machines' context switches. Idle time was not free either: checks on the fastest machines took half as long again, probably because machines share their hosts' cores.
The third design stayed. But in its trial the machines had got slower, the load was over 80%, and waits reached 49 s during repair and 26 s after it. So a fetch now also waits for an idle core,
for at most twice its own time at the rate, and the rate is 6. The cost is time at two copies, which [performance.md](earlier-figures.md#the-night-on-real-machines) gives.

**The longest waits were collisions.** With no node idle, an upload pauses some check for as long as it takes to fetch, validate and copy it. That is harmless on a fast machine and sets the
longest wait on a slow one. So a backlog now counts the machine's speed, how far its check has come, and whether that has been held up already. Weighing by speed at first gained nothing, and
we nearly removed it: an upload left its node only for a peer with half the backlog, so it seldom left at all. Holding an upload until a node is idle would avoid collisions altogether,
but then an acknowledgement would wait for checks.

**A run that lost its node** was given to a replica with a short queue, which could be slow and busy validating. It now goes to the peer that says it would finish it soonest. That node then
asked the dead one first for the run, and lost seconds to the call; the first replica is now asked last. Verdicts are saved every 2 s instead of 4.

**The election** took 3.6 s on real machines, 3 of them to notice, and we left those. But three or four of eleven nodes tried the dead server again, and came back 2.5 s after the rest. They now
pass over a server whose machine does not accept a connection within 0.25 s, and in three trials all were back within 1.3 s of the election. The cost is an "unsuccessful handshake" in the server's log for each such probe. A run that is lost with the leader pays for both faults, so the leader gets large uploads only when no other node is idle.
That makes such a run rare at 70% load, and not quicker. Reading the run during the election would, and was not built.

**Stealing can feed an overload.** Near full load a node stole every 5 s, each time reading again a run that its owner would soon have begun. It now waits 4 s before it takes one that is next in line.

**An acknowledgement's memory.** If it does not fit beside the checks, they go back in line with the verdicts that they have. That costs reading their runs again; payments and Tollgate runs fit.

**On real machines** a node then added 0 to 4.1 s, the leader 2.6 to 5.4, and two whole rolling restarts 5.2 and 6.4. Three copies take 673 to 818 s instead of 566 to 631. A third restart lost a machine by accident,
and missed by minutes: last copies are repaired without a limit, and every further stop made some. Giving a stopped node its grace then too would spare the checks, at the price of a minute with one copy. We left safety first.

### Each change apart

`NightWaitsBenchmark`, with one thing switched off at a time in a copy of `8f24322c`: twelve nodes, 70% load, 12 histories of a lost node or leader and 6 of a rolling restart. A wait is the longest of
about 100, and the mean of those is good to about 1 s. The undisturbed one was 19 to 21.5 s throughout. The rate is runs in 5 minutes at full load, the mean of 3 histories, and shows what a change costs.

| without | fault | longest wait: mean, worst | histories over the bar | rate |
| --- | --- | --- | --- | --- |
| *nothing* | node | 22.9, 29 | 0 | 276 |
| | leader | 24.0, 29 | 0 | |
| | restart | 21.4, 23 | 0 | |
| *the second round's routing, takeover and yielding* | node | 27.8, 44 | 3 | 264 |
| | leader | 31.3, 40 | 8 | |
| | restart | 27.8, 39 | 1 | |
| a limit on repair | node | 36.2, 48 | 10 | |
| warming up | restart | 46.0, 58 | 6 | |
| handing over | restart | 23.1, 25 | 0 | |
| acting on silence | node | 24.3, 32 | 1 | |
| validating first | node | 21.4, 26 | 0 | 276; an acknowledgement takes 11.5 s instead of 5.3 |
| stealing | node | 22.5, 29 | 0 | 283 |
| a forwarder keeping its copy | | | | 263 |
| backlogs by speed, progress and lateness | node | 23.4, 27 | 0 | 267 |
| asking for a successor, and the dead replica last | node | 23.8, 32 | 1 | |
| the leader as last choice | leader | 24.7, 32 | 1 | 276 |
| asking twelve peers, not six | node | 22.4, 26 | 0 | 273 |
| saving every 2 s | node | 21.6, 24 | 0 | |
| yielding to checks | node | 22.1, 28 | 0 | |
| waiting before a steal | node | 21.9, 25 | 0 | 276 |

Only the limit on repair and warming up matter greatly alone. The second round's changes gain 5 to 7 s together, but each covers for the others, and **the last four rows show no gain at all**.
They rest on what we saw on real machines nearer to full load, or on reasoning, and are the first to question. Stealing costs 2% of the rate in an even night; it is there for uneven ones.

The bar is not always met even here: of 32 more histories of a lost node, one added 12.5 s, on the slowest machine during repair. So the benchmark is not among the tests that the build runs.
The rules themselves are, in `SchedulingRulesTest`, `LongJobsTest`, `JobStealerTest`, `SchedulerTest` and `RepairShareTest`.
