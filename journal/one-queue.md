# One queue, pulled under leases

**This is a design. Only its core exists (`LeaseQueue`, `FairLines`), and no node calls that yet.** The rest was worked out by reading the code, and has not been tried.

## The problem

Five one-core nodes that can decide 72 small runs a second decide 31 when they are offered 360, since validating crowds out verdicts. With full-size runs at twice their capacity, no verdict came for 64 s.
Every machine that checks is a member with a session: on 484 the leader was 80% busy at 36 runs a second. Over half of all uploads are passed on to another node.

The cause is that a job has an owner, in its row, from its first moment. Each way in which that choice can be wrong has its own remedy:

| the owner | remedy | where |
| --- | --- | --- |
| is busy when the upload comes | bids, and passing the upload on | `UploadRouter`, `UploadForwarder`, `PackForwarder`, `PeerSelector`, `ForwardingLoad`, `MachineSpeed` |
| is busy later | stealing, and assisting the thief | `JobStealer`, `QueueQueries.Movable` |
| is a member, but does not answer | takeover | `JobTakeover`, `SuccessorBids`, `OwnerSelector` |
| has left | [dealing out](dealing-out-jobs.md) | `OrphanedJobs`, `Owners` |
| is stopping | giving jobs away | `Handover` |
| is too small | moving the claim | `CheckTable.suited`, `LargerNodes` |
| must hear of all this | a cursor on its queue | `QueueFollower`, `JobQueue`, `ReservedRuns`, `ChangeClaims` |

All of these go, but for the part of `Handover` that finishes what is begun, and the part of `LargerNodes` that decides a 413. So do `HelperRecruiter` and `SearchInvitation`.
What stays is what runs a job (`JobAttempt`, `JobExecutor`, `TraceLoader`, `VerdictPublisher`, `scheduling`), and `Publish`. That already takes a result from anybody, keeps the first, and raises the alarm if a second differs.

## Rows

- `JobClaim` loses `owner`, `moved` and `lostSeconds`. It keeps `origin`, `since`, `attempts` and `failure`, and gains its *line*: the batch that asked first, or one line for all runs without a batch. If that batch cancels, the job moves to another that still wants it.
- `CheckTable.JOBS` is keyed by origin, line and `since`, and `JOB_COUNTS` by origin and line. Those counts are the backlog's metric. A `RowConversion` rewrites the old rows.
- A lease has no row. So a run costs two commands, `Upload` and `Publish`, both by the pack.
- A job that kills its worker must still be set aside. The leader counts an attempt when a lease ends in silence, not when it begins. Spot machines die innocently, so from the second silence the job runs alone on a node, and only deaths there count.

## Leases

The leader's memory holds the head of each line, and who works on what. It reads on from a cursor as a line runs short.

**One call**, every 500 ms and whenever a job ends, says all that the worker holds, its *pace*, and how many jobs it could begin. The answer has new jobs, each with its `JobRecord`, and those that are needed no more. An idle worker's call waits for work.
Results travel in the same call, and the leader's next block has them as `Publish`. The call states and never changes by steps, so it may be lost or repeated, and a new leader learns all leases by listening for a second.
Any node takes the call, and sends its workers' calls on together, as `RequestBatcher` does with commands. So 2,000 busy workers are 4,000 entries a second for the leader, but few requests.

**Late jobs.** A worker that is silent for 1.5 s loses its leases, and its jobs wait in their old places. Pace is the share of a core that its jobs have lately had. Below a third, its jobs also go to a worker above two thirds, and the first result wins.

| a job is late if | |
| --- | --- |
| its lease is not renewed | misses the slow worker: in the simulation, a job of under a second took 10.7 s more |
| it has taken twice its expected time | not built. It needs a guess at each job's cost, repeats every long search, and rescues a job of 10 s only after 20 |
| **its worker is silent, or is slow while another is quick** | needs no guess. Where all are slow, nothing runs twice |

Time spent waiting for a run's bytes lowers the pace too. A worker that has been slow must measure its pace while idle, or it never counts as quick again; `PaceProbe` does that for keepers.

**Fair shares.** The next job is the oldest of the line that holds the fewest cores. That needs no costs either. Taking turns by jobs gave a pull request's small runs 2.9 times their time alone, beside a night of large ones, in one history. Origins stay classes above the lines, with the shares of [today's scheduler](sharing-a-node.md).

**Not yet in the core:** origins; a worker's memory, against `RunFacts.leastMemoryBytes`; a node's preference for the runs that it holds, among the first few of a line; small jobs by the pack; counting silences; the pause of a job that is set aside.
A search's units become jobs that live only in memory, in their job's line. `PendingUnits` already lets the first outcome win.

## What the core does

`LeaseQueueTest`, in virtual time: ten one-core workers, log-normal costs, random arrivals, and 2 ms a call. 30 histories each.
The model has no fetching, cold JVM, election or cost at the leader, so **these are the rules' own share of each bar, and no forecast.**

| case | least | median | most |
| --- | --- | --- | --- |
| capacity used at twice and five times overload, jobs of 0.2 s | 97.4% | 98% | 98.4% |
| the same with jobs of 10 s | 98.2% | 99% | 99.1% |
| at 70% load and 0.2 s a job, the worst job's time beyond its own work: no fault | 0.11 s | 0.19 | 0.33 |
| one worker is killed | 0.17 | 1.51 | 1.59 |
| one is frozen | 0.15 | 1.51 | 1.63 |
| one has a fiftieth of a core | 0.51 | 0.53 | 0.63 |
| the leader forgets all leases | 1.00 | 1.02 | 1.18 |
| 2,000 jobs of 0.5 s behind an hour of jobs of 10 s, against their time alone | 2.02 | 2.04 | 2.07 |

No job ran twice for being long, for a new leader, or with all workers at a tenth of a core. Replacing every worker, and then killing all for ten minutes, lost no job.

Two bars are at risk. A dead leader costs its session of 2 s, an election, and then the second of listening: over 3 s. Without the listening the worst job took only 0.34 s more, but jobs ran twice. So followers should keep the leases that they pass on, or the new leader should hand out only jobs newer than its term at first.
And a killed worker loses the run that it has read, so a full-size job is delayed by its reading as well.

## 202, and rejections that come late

With `Prefer: respond-async`, `Upload` records a run that has its tar's hash and no other `RunFacts`: it is *unvalidated*. Its job validates it and goes on to the questions, so it is parsed once. The facts, the manifest's tags and `LogDigest` come back with the first result.

- An unvalidated member counts as running, **also if its upload named no suite**, so it needs a job of its own then. No batch passes with one. This is where a false pass could come in, so `GateModel` gets the state first.
- A rejection is one command that does what `Reject` does, for every batch that the run has joined meanwhile, and frees the name. It needs the upload's origin and position, so the row keeps them: a late rejection must not undo a later upload that has mended it.
- An unvalidated upload mends no rejection, and `OtherNames` can judge it only once its digest is known.
- Other bytes under a taken name may be the same logs, which only parsing tells. That upload waits, as a plain one does.
- "Too large" is a rejection only if it is so for every node. A worker that is too small gives the job back.
- A plain `PUT` is the same upload, and then waits for the validation. `ForgottenRuns` already validates what it finds.

## Workers' tokens

`Role` is a ladder, in which each includes those before it. A worker's role must stand beside it: it may make the one call, and read the files and suites of the jobs that it was granted, and nothing else.
Replicas can't see the leader's memory, so a grant carries a signed, expiring permit for each slice. A worker checks the slice's hash. It sends its reports to a node, which stores them, so it writes to no disk or bucket.
A worker is trusted for verdicts, as a node is. The docs must say that its token can make a batch pass.

## The order of steps

Main works after each.

1. Give the core origins, memory and packs. Add `line` to the claim, and the index by line beside the one by owner.
2. Serve the call at the leader, and run the worker's loop in each node, for `JobOrigin.BACKGROUND` alone. Those jobs have no trace in memory to lose. Port `JobHistoriesTest` and `EveryJobEndsTest`.
3. Move ad-hoc queries and first checks over. An upload's node begins by holding the job, which the call already allows. Delete stealing, takeover, dealing out, the owner and its index. `SchedulingRulesTest` and `StrandedJobsTest` keep their limits.
4. Add the token, `cutcheck worker`, `cluster up --workers`, the metric and the chart. Make workers victims of the audit. `WarmUp` rehearses the first granted job.
5. Add unvalidated runs and 202, the gate's model first. Then switch `submit` and the libraries.
6. Have a plain `PUT` store and wait. Delete bids and passing on. Only now does overload cost no verdicts. Measure a small run's CPU here, in turns with the step before.
7. Lease the search's units, and a small node's [proofs and diagrams](bugs/small-node-refuses-a-large-runs-proofs.md).
8. Take out the uses of `Peers.isLarge` one at a time, while 1,000 nodes without workers still work.
