# Why runs waited on real machines

At 70% load on twelve one-core machines, the longest wait for a payments run was 34 s undisturbed, 46 to 91 s when a machine was destroyed, and
150 s in a rolling restart. [performance.md](../docs/performance.md#the-night-on-real-machines) has the figures after the changes below.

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

## The changes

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
No test covers this, since it takes a full-size run. A node's heap grows to its limit, so that is now 60% of the machine: 2.7 GiB resident instead of 3.0.

## Not measured

The changes were measured together, and not one by one: apart from those given above, the gains of each are only the queueing model's. Routing does not know that a machine is slow,
though the slowest took twice as long as the fastest. That, and a repair that yields while runs are queueing, are what we would try next.
