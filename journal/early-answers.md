# An upload is stored, and nothing else

Steps 5 and 6 of [one-queue](one-queue.md).

**Problem.** A node validated each upload before it answered, ahead of all checks. So under overload validating crowded out verdicts, over half of all uploads were passed on to a less busy node, and a run whose job moved was parsed twice.

## Where an unread run lives

| design | for | against |
| --- | --- | --- |
| a row of its own kind, which becomes a run by the old `Upload`, applied late | no other code meets a run without facts | reports, deletion, pins, orders, files and jobs all need a second case. And the late `Upload` can be refused for a call that came between, after the client was told 202 |
| **an ordinary run whose facts are a guess** | jobs, files, repair, retention, backups and rebuilds work as they are | what an upload does to its batch must be split into what can be undone and what can't |

Only the second was built. The split:

- **At once:** the member, its tags, its check. The manifest's tags are read at the upload, from the tar's index, so no tag comes late.
- **At the validation:** mending rejections. Done at once, a bad run would have wiped out another shard's rejection of that name. The rows keep each upload's origin and position for that (`UnvalidatedMembers`).
- **Not before the validation:** taking an expired member's place, and joining as a twin. Both destroy rows. The catalog answers `NEEDS_VALIDATION`, and the node stores the run without its batch, waits, and sends it again as a repeat.
- A run from the same place as an unread one, by another path, gets 503 until the digests can tell them apart.

A late rejection is dated to its upload's block, not its own. So a corrected run that was sent while the bad one waited is not late.

**No batch passes with an unread run** for one reason: `Publish` records no verdict for it, and a pass needs every member's verdicts. The gate needed no change, and `GateModel`, which is about rates, no new state. The one place that did was the hook's "nothing is running": a member without a suite has no running verdict.
`UnvalidatedRunsTest` holds seeded histories with late, repeated and reordered commands against that rule, and holds "202, then validated" against "validated, then recorded". `Recount` checks in every simulation that such a run has a job and no verdict.

Found while designing, each now with a test:

| hole | closed by |
| --- | --- |
| cancelling its only check left a run unread for good | `ValidationJob`, whenever its last job ends |
| losing an unread run's logs overwrote the rejection that it had yet to mend, and finding them again removed both | that one moves to `RUN+again` |
| a forced rebuild reads what it finds as a stored run, which is forgiven a stray file that may hold a log | those faults get 422 at once, also with `Prefer`, so such a tar is never stored |
| a plain upload's run could be listed and read before its 422 | until some client is told 202, it is `pending`, and lookups pass it over |
| a rejected run's name passed to other logs before its client asked | rejections are kept by name and hash |

## Too large

The row has the limits to read it with, at first those of the node that took it. So a worker gives the same answer as a node. If they are too low, the catalog looks for a node with higher ones, up or away, and has the job run again with those. Only memory needs that very node. The old way sent the bytes from node to node.
A job's memory is a guess. If that proves too low, the job is put back and runs with all the memory. Only that attempt can reject it.

## What it costs

- A rejected run's bytes are on three disks until clean-up takes them. A rejected upload also fixes what its suite's name means in its batch, as a valid one does.
- A plain `PUT` waited behind its batch's backlog, and got 503 after 75 s. [Its job now goes first](awaited-jobs.md).
- Reading and checking are one job, so the last runs of a burst end less evenly.

## A burst of copies

Parsing had spaced uploads out. Without it, 20 simulated full-size uploads to four nodes all copied at once, every copy looked late, and each was sent to a spare too.

| | the last verdict, s, in the first history of `theSlowestNodesAlsoDecideABurstInTimeAfterAStop` |
| --- | --- |
| all at once | 124.6 |
| two large uploads at a time | 120.2 |
| and four times the patience while others wait | under 120 |

A node's own sync used to come before any peer was asked. Now it gets 250 ms, and 5 ms a MB. After that the peers fetch the scratch file, and the own copy is one of three like any other.

## Measurements

All on three one-core nodes of a shared machine with 32 cores, whose load was 35 to 136. Every verdict was held against its planted truth, and none was wrong or missing. **Each figure is from one or two runs.**

**Overload,** with runs of 3,000 to 50,000 events that are sent one by one, with `Prefer`, at a set rate for 12 to 20 s. Capacity is what a closed loop decided just before.

| | capacity, runs a second | decided at twice that | at five times | slowest 202 |
| --- | --- | --- | --- | --- |
| each upload stored at once | 52 | 29 (55%) | 31 (60%) | 0.5 s |
| small uploads wait up to 250 ms for company while jobs wait | 55 | 48 (88%) | 41 (74%) | 0.6 s |

The goal is 90%. No upload was refused. The second row had a much busier machine, and its capacity is probably too low, which flatters the shares: once the uploads stopped, the backlog drained at 70 to 80 a second. What is lost is the cost of taking five times as many uploads on the same cores.
I had first dropped that wait, guessing that groups would form by themselves while one is under way. They were too small to be packed.

**A follower whose syncs take 2 s,** at 70% load: the slowest 1% of verdicts went from 0.5 to 6.7 s, against a goal of 5 s more. Every upload that took over 1.5 s had been sent to that node, mostly in the first 13 s, during which its ZooKeeper server fell out of the ensemble.

**A small run's CPU,** by `bench/farm.py --runs 3000 submit put` on cold nodes, in turns, before the wait for company came back. Compiling is most of it, so this says little about the 8 and 19 ms of a warm night.

| ms a run | before the queue | now |
| --- | --- | --- |
| `submit` | 59.9, 53.1 | 60.5, 61.0 |
| plain `PUT` | 34.3, 30.0 | 30.2, 34.5 |

**Passes over a tar** on the nodes that store it, counted in the code:

| | before | now | floor |
| --- | --- | --- | --- |
| SHA-256 | 3 | 3, each as the bytes arrive | 3 |
| read from a file | 8, with the parse | 5: two sends, three read-backs | 3 |
| its job, on a replica | in those | one more hash and three reads; one read for a worker | 1 read |

With three workers, 24 runs of 20 MB wrote 3.01 times their size. On real machines an earlier state had written 5.7 times: a reader or a repair on the third replica fetched the run again while its copy was on the way.
Reads from files and sockets were 10 and 13 times the size, where the count above gives 9; the rest is not explained.

## Next

- Measure a small run's CPU on warm nodes, overload with full-size runs, and a storing node's CPU for each byte.
- The audit's clients send no `Prefer`, but for `submit`. The model of `audit race` does not know that a rejected upload fixes its batch's suite.
- Send the second and third copy from the buffers as they arrive, which would save two reads.

