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
The cost is time at two copies: minutes instead of about one.

The simulated cluster found two mistakes in the first version. A last copy waited for a throttled transfer of the same file, which had begun before the second loss.
And a run that had just got its second copy was throttled while it still held a worker of the urgent lane. Deletions have a third lane, or disks would fill behind repair.

**Validating goes first.** One permit used to cover validating and checking, so an acknowledgement waited for every check before it, and no other node could take
that run. Now the first check is an ordinary job, which is handed the trace in memory. Validating has its own place and pauses checks, but stays in the uploads' class,
so that other classes keep their shares. It costs one more write to the catalog. Slow acknowledgements were also all that held back a client with a whole night to send.
So a full node now holds a few uploads for up to 45 s before it says 503. Traces that don't fit a third of the memory are dropped, and those jobs let the others
pass for five minutes; in strict order most runs of an overloaded night would be parsed twice.

**One thief for both stores.** `JobStealer` needed only to prefer the runs that it has, to take one urgent job at a time, and to see that a job which was taken over is waiting again.
A stolen first check is fetched and parsed again, by a node that had nothing to do.

**Silence starts a second copy of the work, and evicts nobody.** A shorter session would take slow nodes for dead ones, and move their data. Instead, after 2 s
without an answer to a knock, a forwarder turns to another peer and an awaited job is given to another node, while the first keeps its place and finishes if it can.
The Java client used to try a dead node again every 5 s with real calls, each of which lost 4 s; now only probes do.

**Stopping and starting.** A stopping node finishes the checks that it has begun, since the rest of one is shorter than a new start elsewhere. A starting node
rehearses a peer's real job: a cache trained on our generator had half the gain of one trained on payments. After one rehearsal the next check still took 23 to 27 s against 14,
so there are two. The cost is the length of a rolling restart.

**A member only while it can answer.** A restarting node used to join before its port was open, so two peers found it silent and replaced it: one rolling restart moved 14 GB.
The same switch takes a node out while its disk hangs. An upload that ends late is held to what it found on arrival, since no timeout could tell whether its client is still there.

**Memory.** `bench/CheckMemory.java` collects all garbage every 0.1 s. A suite's indexes are what was missing.

| MiB | trace | live while reading; reserved before, now | live while checking; reserved before, now |
| --- | --- | --- | --- |
| payments | 214 | 186 or more; 1,024, 528 | 785; 619, 1,047 |
| Tollgate | 305 | 403; 944, 488 | 1,288; 709, 1,319 |
