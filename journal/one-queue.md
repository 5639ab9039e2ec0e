# One queue, pulled under leases

## The problem

Five one-core nodes that can decide 72 small runs a second decide 31 when they are offered 360, since validating crowds out verdicts. With full-size runs at twice their capacity, no verdict came for 64 s.
Every machine that checks is a member with a session: on 484 the leader was 80% busy at 36 runs a second. Over half of all uploads are passed on to another node.

The cause was that a job had an owner, in its row, from its first moment. Each way in which that choice can be wrong had its own remedy:

| the owner | remedy | where |
| --- | --- | --- |
| is busy when the upload comes | bids, and passing the upload on | `UploadRouter`, `UploadForwarder`, `PackForwarder`, `PeerSelector`, `ForwardingLoad`, `MachineSpeed` |
| is busy later | stealing, and assisting the thief | `JobStealer`, `QueueQueries.Movable` |
| is a member, but does not answer | takeover | `JobTakeover`, `SuccessorBids`, `OwnerSelector` |
| has left | [dealing out](dealing-out-jobs.md) | `OrphanedJobs`, `Owners` |
| is stopping | giving jobs away | `Handover` |
| is too small | moving the claim | `CheckTable.suited`, `LargerNodes` |
| must hear of all this | a cursor on its queue | `QueueFollower`, `JobQueue`, `ReservedRuns`, `ChangeClaims` |

All of these are gone, and so is `HelperRecruiter`. [Early answers](early-answers.md) has the upload's side.
What stays is what runs a job, and `Publish`. That already took a result from anybody, kept the first, and raised the alarm if a second differed.

## Rows

A claim has its origin, its *line* (the batch that asked first), its block of arrival, and what has befallen it. The queue is keyed by the first three. `OwnedJobs` converts the old queues.
A job stays in its line if that batch cancels while another wants it. The first design moved it, but that changes its identity and so restarts its attempt, and a cancelled batch's line is short anyway.

**Counting attempts.** A job that kills its machine must be set aside, and a run should cost only two commands.

| who counts | |
| --- | --- |
| the machine, before every attempt | as before 4.0: a third command for each run |
| the leader, when a lease ends in silence | the first design. A lone node is its own leader, and dies with the job, so nobody counts |
| the leader, at each grant | counts jobs that were only fetched ahead |
| **the machine, before any attempt but the first** | the leader says when one is *in doubt*: its last holder fell silent, or it is older than the term and granted in the first 10 s. A job that killed the last leader is at the head of its line |

## Leases

**One call** states all that a machine holds, so it may be lost or repeated. It waits at the leader for news, and a machine whose job ends makes the next call without waiting. Then a grant may cross a call that does not name it.
So each call says up to which earlier one the answers are *settled*, and the leader keeps later grants. Dropping such answers was simpler, but with a slow leader no grant would ever count.

**The leader chooses the machine,** not the other way round. If idle machines polled, or their nodes watched the queue, each upload would wake them all, and the first to come would take a whole pack.
Keepers pass calls on in bulk, and other nodes go through their keeper. Each link is paced (`QueuePace`), and the period and the silence grow with that.

**Results do not travel in the call,** as the first design had it. A report must be on two disks before its command, so it goes to a node that has the run, which packs it with others.

| a job is late if | |
| --- | --- |
| its lease is not renewed | misses the slow worker: in the simulation, a job of under a second took 10.7 s more |
| it has taken twice its expected time | not built. It needs a guess at each job's cost, repeats every long search, and rescues a job of 10 s only after 20 |
| **its machine is silent, or is slow while another is idle** | needs no guess. Where all are slow, nothing runs twice |

**Fair shares.** The next job is the oldest of the line that holds the least. Taking turns by jobs gave a pull request's small runs 2.9 times their time alone, beside a night of large ones.
Origins need no shares at the leader: a machine has room for each, and [its scheduler](sharing-a-node.md) divides the cores.

### What was wrong at first

| guess | what showed | now |
| --- | --- | --- |
| small jobs go 64 to a core | where they take 0.2 s, as on a cold JVM, that is 13 s of work. A killed leader cost the worst job 7.1 s, a frozen relay 3.4, and a pull request took 2.45 times as long | a machine says what its small jobs take, and gets half a second of them: 3.6 s, 2.2 s and 2.11 |
| a new leader listens for a second | the 3.6 s above | until no new machine has called for 0.3 s: 3.0. Newer jobs go out at once. With paced links some jobs then ran twice, so it adds what two links may delay a call: 3.0 to 3.4 |
| a long job is never repeated for a slow machine | on a machine with a tenth of a core every question seems long. In `SlowMachineTest` a run waited 160 s, and 590 s at a hundredth | only a search that has helpers is spared: under 45 s |
| waiting for a run's bytes makes a worker slow | on 3 real nodes and 12 workers, 14 of 160 runs were checked twice. Both workers waited for the same nodes, and ended within a second of each other | 10 s of each wait are excused |
| any replica can be asked for the logs | a job starts when two have them. The third then fetched the run a second time, to send it on | it answers 404 |
| passing calls on in bulk is enough | a link sent whenever it had a call, and again after each answer. On 95 real nodes and 380 workers the one-core leader was full before any run came, with 208 such requests a second at 2.2 ms each. Commands timed out, workers offered each result to six nodes twice a second, and 1,003 runs took 290 s | all nodes together send 250 requests a second at most, and a keeper ten. In `QueueTrafficTest` that leader gets 21 a second from idle workers, and 86 from restless ones. Results are kept for five minutes, and offered ever more slowly. Workers leave a large cluster's keepers |
| a node takes its first job as soon as it is ready | the leader had last heard that it was cold | it waits to be heard |

## Workers

A worker runs a node's classes against four narrow interfaces, and a catalog that takes only a `JobRequest`. Giving it a whole remote store and catalog was less code, but `Publish` names files, and a worker could have named any.
The node reads the job itself, and takes only the verdicts. A pass has no expiry: that would need agreeing clocks and renewals through a search of days, and a pass is useless without a token, which can be revoked.

**Searches.** A worker has no port, so nobody can push units to it. A search has a *host*, which is its own node or a node of its worker's choice, and helpers fetch units there. The leader lends idle machines to the search that has the fewest.
Units as leases at the leader, as first planned, would have put every unit's bytes through its one thread.

**A small node's proofs** are [passed on](bugs/small-node-refuses-a-large-runs-proofs.md) to a larger node, and are no job: a client is waiting, and nothing is stored.

## In simulation

`LeaseQueueTest`: the real relay, leader and loop on three nodes, ten one-core model workers, log-normal costs and random arrivals; three or five histories each, before the links were paced.
The model has no fetching, cold JVM or cost at the leader, so these are the rules' own share of each bar.

| case | |
| --- | --- |
| capacity used at twice and five times overload, jobs of 0.2 s or 10 s | 98.7 to 99.5% |
| at 70% load and 0.2 s a job, the worst job's time beyond its own work: no fault | 0.5 to 0.9 s |
| one worker is killed; frozen; has a fiftieth of a core | 1.5 to 1.9; 1.5 to 1.7; 0.6 to 1.6 |
| the node that passes a third of the calls on is frozen | 0.8 to 2.4 |
| another keeper leads; the leader is killed, and its session takes 2 s to end | 0.6 to 1.1; 2.8 to 3.1 |
| 2,000 jobs of 0.5 s behind an hour of jobs of 10 s, against their time alone | 2.1 times |

## On real processes

Three one-core nodes and no workers, small payments runs sent singly with 202, on a machine with a load of 30 to 50; once each, before the links were paced. Every verdict was the planted one, and no run was lost.
Their capacity was 48 runs a second before the overload, and 60 after it. The faults met 25 a second, which is about all that two nodes can do while they repair.

| case | decided a second | slowest 1%, s: acknowledgement, verdict |
| --- | --- | --- |
| no fault | 24 | 0.1, 0.6 |
| 110 a second offered; then 259 | **25; 22**, and 52 over the whole 82 s | 0.4, 29; 0.6, 57 |
| a follower's syncs take 2 s | 26 | 0.6, 1.5 |
| a follower has 15% of a core | 24 | 6.7, **8.5** |
| the leader has | 20 | 12.4, **12.5** |
| the leader is frozen; killed | 16; 12 | 3.3, **6.7**; 3.7, **7.9** |

So the bars for overload and for one faulty machine are missed on three nodes. Under overload no work is wasted, but storing takes the same cores and goes first. Holding uploads back for the sake of verdicts would meet the bar, and end no night sooner.
With a starved node nearly all of the wait is for the acknowledgement, which no lease can help.

A new one-core worker's first full-size run took 13 and 14 s, its second 7 and its third 5, on this machine. On real machines, where its thread still had a lower priority than the compiler's, it had taken 29 s.

After the links were paced, `bench/Thousand.java` ran 150 light nodes on one core, which they filled. All 300 verdicts were right and no session was lost. The three keepers were 18 to 35% busy, and got 25 to 101 requests of the queue a second in all.
The median wait of 64 s says little, since that core was full and the machine was running other tests. It was not compared with the old design.

The audit's deck `workers` ran once, with three nodes, three workers and 16 faults, and kept all 32 statements that it tried. The protocol's check found a search with units uncovered: a worker had begun it, and workers wrote no `--protocol-log`.
They do now. A shorter run, with five faults, passed that check, but no worker had led either of its two exhausted searches, so that case is yet to be seen passing.

## At scale, and under overload

All on four cores of a shared machine with a load of 45 to 65, with the client on the same cores, and each once. Every verdict was the planted one.

**2,000 light workers** (`bench/LightWorkers.java`, one JVM) and three keepers, with tiny runs that were sent singly with 202. The goal names keepers of two cores each; here all five processes shared four.

| | keepers' CPU, the leader first | slowest 1% of verdicts, s |
| --- | --- | --- |
| idle | 12%, 9%, 10% | |
| 300 runs a second | 110%, 70%, 76% | 0.74 |
| the same, in the 20 s after the leader was killed | | **4.3,** and 7.7 at worst |

So the leader's death adds 3.6 s, where the goal is 3. Runs were acknowledged again after half a second, but blocks then took 0.7 s each for 8 s, on cores that were full. The worst six waited about as long as a lease lasts among so many, 6.6 s; that cause was not confirmed.

**Hundreds of nodes and no workers,** simulated (`QueueTrafficTest`): the real relays, leader and loops, five keepers, and model jobs. It has no copies, no catalog calls but the queue's, and no cost for a request. No job was begun twice. The two larger sizes were run once, and are not in the build.

| nodes | a job takes | cores in use | the queue's requests a second at the leader |
| --- | --- | --- | --- |
| 200 | 5 s; 0.2 s | 100%; 100% | 81; 79 |
| 475 | 5 s | 100% | 89 |
| 1,000 | 5 s | 92% | 79 |

A machine's small jobs now last as long as a call may wait on its way. That was added before the first such simulation, so its own gain is not known.

**Overload** on four nodes with no workers, with small payments runs. The nodes were still getting quicker, so each capacity is uncertain by a third. In the first three rows the client was short of CPU, and may have sent later than it meant to.

| | capacity, runs a second | decided while more were offered |
| --- | --- | --- |
| plain uploads, 250 a second | about 61 | 38 (62%) |
| the same at 330, with [at most 64 a core stored and unanswered](trials/queue/plain-upload-limit.patch) | 44 before, 69 after | 35 (50% to 80%), and 1,091 got 503 |
| with 202, 140 a second | 107 | 91 (85%) |
| with 202 and a client of higher priority, which kept its pace: 232 a second | 94 | 101 |
| the same, 296 a second | 79 before, 94 after | 68 (72% to 87%) |

**The goal of 90% was met once at twice the capacity, and is missed beyond. On nodes that also check, it can't be met at five times.** Five times the uploads leave 90% of the verdicts only if taking one costs under 2.5% of a run. The limit did not clearly help, since a waiting upload has already been received, so it was dropped.
The other way is to refuse uploads for want of cores, which this design set out to end. With workers the two don't share cores, and the simulation's 99% should hold; that was not measured.

**A pull request** of 900 small runs took 17 s behind 25 s of another batch's backlog, and 9 s alone, before and after: 1.9 times, where 2.5 are allowed. The goal's own sizes, 10,000 runs and an hour, were only simulated.

**Workers and the bucket.** The audit with two workers kept every rule that it tried, through six faults: all workers killed, all replaced, a hung disk, and the leader killed, paused and cut off. `ObjectStoreTest.jobsOutlast…` ran once with the bucket away for 10 minutes, one of two workers replaced every 25 s, and then both killed: its four waiting runs got the local verdicts.

## What stays of the workarounds for large clusters

The uses of `Peers.isLarge` and `Peers.pace` are in `keeper`, `archive`, `store`, `migration` and `peer`, but for four that pace reads and saves in `jobs` and `node`. None belongs to bids, stealing or takeover. They pace the catalog's calls, the sessions and the store's upkeep, which 1,000 nodes without workers still have, so they can go only with that promise.
A search for unused members of `jobs` found none that no test needs. It has grown to 10,800 lines, of which 2,100 share a node's cores and memory, for P72 and for "Every job ends".

## Next

- Not measured: overload and faults' waits with workers, or with full-size runs; a pull request beside a night of large runs; a small run's CPU on warm nodes; reading straight from a bucket.
- A machine's room for large jobs does not grow with the time that a call takes. That is the 8% at 1,000 nodes.
- A node's job fetches its logs while it has the core. A worker fetches ahead.
- With a bucket, no node is preferred for a first check, though the one that took the upload has it in its cache.
