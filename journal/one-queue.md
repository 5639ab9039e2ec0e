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
Keepers pass calls on in bulk, and other nodes go through their keeper. Above 500 machines the period grows, so that the leader hears a thousand calls a second.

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
| a new leader listens for a second | the 3.6 s above | until no new machine has called for 0.3 s: 3.0. Newer jobs go out at once |
| a long job is never repeated for a slow machine | on a machine with a tenth of a core every question seems long. In `SlowMachineTest` a run waited 160 s, and 590 s at a hundredth | only a search that has helpers is spared: under 45 s |
| waiting for a run's bytes makes a worker slow | on 3 real nodes and 12 workers, 14 of 160 runs were checked twice. Both workers waited for the same nodes, and ended within a second of each other | 10 s of each wait are excused |
| any replica can be asked for the logs | a job starts when two have them. The third then fetched the run a second time, to send it on | it answers 404 |
| a node takes its first job as soon as it is ready | the leader had last heard that it was cold | it waits to be heard |

## Workers

A worker runs a node's classes against four narrow interfaces, and a catalog that takes only a `JobRequest`. Giving it a whole remote store and catalog was less code, but `Publish` names files, and a worker could have named any.
The node reads the job itself, and takes only the verdicts. A pass has no expiry: that would need agreeing clocks and renewals through a search of days, and a pass is useless without a token, which can be revoked.

**Searches.** A worker has no port, so nobody can push units to it. A search has a *host*, which is its own node or a node of its worker's choice, and helpers fetch units there. The leader lends idle machines to the search that has the fewest.
Units as leases at the leader, as first planned, would have put every unit's bytes through its one thread.

**A small node's proofs** are [passed on](bugs/small-node-refuses-a-large-runs-proofs.md) to a larger node, and are no job: a client is waiting, and nothing is stored.

## In simulation

`LeaseQueueTest`: the real relay, leader and loop on three nodes, ten one-core model workers, log-normal costs and random arrivals; three histories each.
The model has no fetching, cold JVM or cost at the leader, so these are the rules' own share of each bar.

@@SIM@@

## On real processes

@@REAL@@

## Next

@@NEXT@@
