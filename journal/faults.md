# Faults: the audit, and what it found

The cluster's own fault tests were written with its code in view, so they share its blind spots. The
[audit](../audit/README.md) was written from the documents alone. It records what clients send and get back while nodes
fail, and holds that record against [each promise](../docs/promises.md).

## Choices

- **A real file system for power loss.** `kill -9` keeps the page cache, so it says nothing about fsync. A preloaded shim that
  drops unsynced writes would have to model renames and folders, and would share my guesses about them. Each node has ext4 on
  a loop device instead, which is shut down without its journal or dirty pages. The first such fault found bug 1, which every
  test that only kills had passed.
- **Judge afterwards, and only read at the end.** Clients judge nothing, so the same checker serves for separate machines. The
  closing pass never repeats an upload or a check, since that would bring back a job that had been lost.
- **Count copies on the disks.** Each upload carries a note with its name, so its SHA-256 is its own and can be looked for
  whatever the layout. The cluster's own `under_replicated` would have hidden the first half of bug 6.
- **Three references for a verdict:** the planted truth, the local report, and a witness evaluator of the audit's own.

## Bugs

Seeds are for `python3 audit run`. A seed repeats the faults and their order, not the interleaving.

| | seed, commit | what happened | fix and regression test |
| --- | --- | --- | --- |
| 1 | `--short --seed 1`, dc55a73 | **The catalog was lost.** All nodes lost power 7 s after the first boot. ZooKeeper doesn't sync its snapshots, so every keeper had a log with no snapshot | eacb511; `SyncTest` |
| 2 | `--seed 2`, dc55a73 | After a failed fsync a keeper read its log back from the page cache, and counted on entries that were not on disk. Seen in the logs; no client was harmed | 3cf6ed2; the audit's `failing_fsync`. No unit test can fail an fsync, but `SyncTest.theNewestLogsAreWrittenAgainBeforeTheyAreSynced` shows the remedy at work |
| 3 | `--seed 11`, fda5d84 | **The catalog was lost**, by the fix of 1. Fsync failed for a few seconds on all keepers; each took that for damage, and set its sound folder aside | 3cf6ed2; `SyncTest.aSoundFolderIsJudgedWithoutSyncingIt` |
| 4 | `--seed 12`, fda5d84 | A node that was being stopped answered a slow, sound upload with 400, which no client repeats | 6a89947; `JobFaultsTest.aNodeThatIsStoppedInMidUploadDoesNotBlameTheClient` |
| 5 | `--seed 14 --nodes 4`, 44791b8 | Repair stopped. A node lost power with its peers' calls to it open, and was back before its session ended, so they waited on. For the three minutes watched, 1,066 runs counted as lacking a copy, and four really had two. I first blamed a pause that came just after | d94a193; `PeersTest`. The seed has since passed twice |
| 6 | `--seed 12 --faults 110`, 3cf6ed2 | After a full outage a keeper came back empty. It fetched its 3,000 runs at 22 a second, which took 135 s where the audit allows 120; for most of that time `under_replicated` was 0 | 5a815dc: holders compare their file counts, and a node counts what it owes and fetches eight at a time; `DurabilityTest.copiesThatWereLostInAnOutageOfAllAreMissed`. The seed has since passed twice; at that fault all were ready within 14 s |
| 7 | `--seed 41 --nodes 7 --keepers 5 --zones 3 --deck second`, 79a6c14 | One node that could not call its peers had sound holders replaced: up to 37 of 200 runs in half a minute, on seed 44. Known from [1,000 machines](scale.md); the audit had no such fault until then | 9e462f1; `RepairTest` |
| 8 | `--seed 45 --deck second`, 79a6c14 | The scrubber took 154 s to find a flipped bit in 630 MB, where the audit allows 120. It shuffled each round, so damage could wait for two | 2c4fee3; the audit's `unread_damage` |
| 9 | `--seed 47`, 80d7135 | An ad-hoc query was `running` a second after it had been `held`: with its default `expect` spelt out, it counted as another question | 3defaf4 |
| 10 | `--seed 11` and `12`, 3defaf4 | `submit`, started in an outage of all, gave up after 22 s of its 60 s of patience. An undocumented 20 s applied until some node had answered | 9471d6b; the audit's `submit_answers_as_check_does` |

Two oddities in the logs remain unexplained. ZooKeeper reported a digest mismatch three times, each just after a keeper had
rejoined; it is taken for a false alarm from a fuzzy snapshot, but the trees were never compared. And a TLS connection to a
keeper that isn't serving yet logs a `NullPointerException` from ZooKeeper's certificate check.

## Found by reading the code

These have no seed. A reader who had not written the cluster went through it as an adversary, and then used it as a stranger would.

| what could happen | fix and regression test |
| --- | --- |
| With two of three nodes frozen, an upload hung for ten minutes where it should get 503. Its calls waited for the peers' sessions to end, and no majority was left to end them. The root of bug 5 too | d94a193: a waiting call knocks, and 503 comes after 8 s; `DurabilityTest.anUploadThatWaitsForTwoFrozenPeersIsRefused`, `PeersTest` |
| With one of three keepers away, restarting the process of another stopped the cluster, though no disk was old | 7f3ed21: [a second witness](old-disks.md); `VoucherTest` |
| From 50 nodes on, copies that a node lost during an outage of all were found only by random sampling, over hours | 5a815dc, with bug 6 |
| A read-only token could put 640 MB of ad-hoc queries for each run into the keepers' heaps, and 200 of them could outgrow one ZooKeeper packet | b71c186; `HttpApiTest.longAdHocQueriesCannotFillTheCatalog` |
| A node that a second machine of its name had struck off the roll stayed off it for good, and said that it was ready | `MembershipTest.aNodeTakesItsNameBackWhenItsDoubleIsGone` |
| Two calls with `proofs=true` on a long search could take both of a node's places for ad-hoc queries, for hours | after 10 s they go on as long searches, if there is a place; `LoaderTest` |
| A node whose disk had reached its reserve refused uploads that its peers had room for | `DurabilityTest.aNodeWhoseDiskHasReachedItsReservePassesUploadsOn` |
| Sampling cost the keepers 1,200 reads a second at 1,000 idle nodes | b71c186: 20 runs a second at any size. No test |
| Keepers did TLS handshakes that they then refused, during elections too | 7f3ed21; see [zookeeper.md](zookeeper.md). No test |

The orders of upload, retry, clean-up, repair, deletion and retention, and commits whose reply is lost, were traced by hand, and no
way to lose a run or change a verdict was found.

A second reading, after [the night on 1,000 machines](scale.md), found these:

| what could happen | fix and regression test |
| --- | --- |
| The limit on long queries was for each run, so a patient reader could fill the catalog through many | one limit for all runs. Dropping old queries would break their finality, and a sum in one znode would make askers contend, so ZooKeeper counts an index by size (`Asked`); `JobFaultsTest.adHocQueriesOverManyRunsCannotFillTheCatalog` |
| A stranger's idle connections to the election port kept a keeper out: each stalled the listener for 5 s. With 200 it was not back in two minutes | callers are greeted side by side; `StrangerTest.idleConnectionsKeepNeitherANodeNorAKeeperOut` |
| A node whose calls a firewall rejects took every owner for dead, and passed a job round for as long as a client waited on it | refusals are believed for 10 s; `TakeoverTest` |
| The keeper wrote its logs again with `transferTo`, which leaves it to the kernel what a copy of a file onto itself means | plain reads and writes; the test of bug 2 |
| Queries that arrived together passed the limit of 256 a node; the audit got 257 in | those under way are counted too; `OrdersTest` |
| If the heap ran out in the wrong thread, a job stayed in hand and never ran, a copy was waited for without end, or the node never joined again | those three catch it and try again. No test: it can't be aimed at a thread |

Left as they are. A holder whose disk hangs without an error, while its process answers, holds up each repair that asks it for ten minutes.
And a run with more than 1,000 checks is deleted in several transactions, so if it is uploaded again just as it expires, it may live on
without some ad-hoc verdicts ([fixed later](bugs/half-deleted-run-loses-verdicts.md)).

## The audit of 2.0

The cluster had been split into modules, and had a new scheduler, upload path and store, so the promises were listed afresh by someone who
had written none of it. That added cancelling, the rebuild, drains, pins, tags, suite versions, deleted batches, endless queries, abandoned proofs,
foreign `Host` headers, and runs with maps, history and skew. (Older sections say *keeper* for ZooKeeper server, and *holder* for replica.)

| | seed, commit | what happened | fix and regression test |
| --- | --- | --- | --- |
| 11 | `--seed 2101 --deck both`, 4389044 | Two sound uploads got 422, which no client repeats. `flipped_bits` had hit their scratch files, and the node blamed the logs | f639b0e; `DamagedUploadTest`, and the audit's `damaged_uploads` |
| 12 | found by reading, on the way to 11; then shown by `damaged_uploads` in its first 15 s | **A changed run was acknowledged, on all three replicas.** Large plain logs are compressed after they have been hashed, and the result got a hash of its own. One flipped digit in between left them valid | the same |

Bug 11 took luck: a few scratch files are open at any moment, and `flipped_bits` picks two. So there is now a fault that aims at them.

Reading also showed two limits of a rebuild that the documents did not state. A check or query that is added to a stored run reaches its manifest
just after the answer, so it can be lost if every ZooKeeper disk goes in that moment; and a cancel or resumption can be forgotten. Closing the first would
put a synced write to the replicas before each 202, for 20,000 runs in a re-check, to guard a request that can be repeated against the loss of three disks at
once. They are documented instead, and the checker excuses them only while a rebuild is read back.

**Can the new checks fail?** Each has records that break it, in `test_checker.py`. Those for abandoned proofs, cancelled queries, `Host`, `certified` and
the full disk also fail on release 1.0. My first full disk did not: it was so full that the node never received the upload, and 1.0 gave the
wrong reason only in the band above that. Both levels are tried now. `endless_work_starves_no_upload` passes on 1.0 too, at the audit's sizes; it
would catch starvation, and the benchmark in [sharing-a-node.md](sharing-a-node.md) measures delay.

**What I got wrong.**

- I first shuffled the loss of the catalog in among the other faults. But a rebuild brings back runs and jobs, and would hide what an earlier fault had lost.
  It is now a second phase, after the record has been judged once.
- Across a restored catalog, the protocol query `needed_copy_removed` held. The old catalog had a job still open, did it again, got the same verdicts with other
  `stats`, and removed the first report as superseded. Nothing was lost. I first gave each catalog protocol logs of its own, and a reviewer pointed out
  that this also hid a trace collected, or a verdict changed, across the loss. Now the logs are checked whole, and only the reports of an earlier catalog are excused.
- With the rebuild after the five faults, the short form took seven minutes on a machine with three times as much work as cores. It is now two halves, side by side.

The comparison of downloaded logs was replaced by a stricter one: the bytes of the upload that got the 201, where it was the decompressed logs of any upload that may have been stored.

**The other fault tests** were compared with 1.0's. `DurabilityTest` and `JobFaultsTest` are unchanged. `SpreadSearchTest`, the ZooKeeper tests, and those of repair,
clean-up and takeover have new names, and still every number, wait, fault and assertion. `GateTest` and `LoaderTest` went with their classes; `SchedulerTest` and `StoppingWorkTest` cover the new scheduler.

| cluster | commit, options of `audit run` | faults | runs acknowledged | broken promises |
| --- | --- | --- | --- | --- |
| 5 nodes | 4389044, `--seed 2101 --deck both`, before the new checks | 45 | 3,952 | bug 11 |
| 4 nodes | 4389044, `--seed 2102`, four faults of the recovery deck | 4 | 795 | none; the protocol query above |
| 5 nodes on Ceph | just before the fix, `--seed 2103 --ceph --recovery`, with three other faults | 8 | 1,068 | none |
| 5 nodes | b22669f, `--seed 2104 --deck both --faults 24 --recovery --expiry --pace 1.5` | 36 | 2,405 | none; one protocol query, below |

The last still had separate protocol logs for each catalog, and `never_held_with_a_unit_uncovered` held: a search had gone on from a checkpoint of the restored catalog,
and its earlier units were in the previous logs. Over all three sets of logs, none of the 62 searches that ended in `never_held` has a gap.
With one machine down, an upload was acknowledged within 4.9 s at worst. The slowest surviving node once took 15.1 s, on an overloaded test machine; that was not looked into.

## The audit of release 1.0

On the final code, **9471d6b**, by someone who wrote none of the product. The promises were listed afresh first, which added
the second deck of faults, expiry, proofs, `submit`, reused names and searches for `definitely`. Each seed was run once on this commit.

| cluster | options of `audit run` | faults | runs acknowledged | broken promises |
| --- | --- | --- | --- | --- |
| 5 nodes on one machine | `--seed 11` | 110 | 5,938 | none |
| 5 nodes | `--seed 12` | 110 | 5,805 | none |
| 4 nodes | `--seed 14` | 110 | 4,096 | none |
| 5 nodes, growing to five keepers | `--seed 45 --deck second` | 34 | 5,429 | none |
| 6 nodes | `--seed 47`; floods, overload, broken links and seven kinds of the first deck | 41 | 4,134 | none |
| 9 nodes, five keepers, three zones | `--seed 51 --deck both --pace 1.5` | 56 | 7,246 | none |
| 6 nodes, five keepers | `--seed 52 --certify --expiry`; faults of keepers, and floods | 16 | 1,737 | none |
| 24 separate one-core machines, five keepers | `audit load`, seeds 21 and 22 | 23 | 9,758 | none |

That is **500 faults and 44,143 runs, with no trace or job lost, no verdict wrong or changed, and every job finished.** The 477 on one
machine include all 42 kinds and all twelve crash points, and were followed by 2,123 attacks, all repelled.

The separate machines had nine power losses (three of all), ten partitions, a pause, and three machines destroyed, two of them keepers.
One keeper came back empty under its name, and `--replace-keeper` replaced the other. The disks were listed after each power loss of
all and at the end: every run had two copies, and at the end three. Nothing was attacked there, and overload, expiry, zones, the choice
of holders and the time to be ready were not judged. [Much else is not audited](../audit/README.md#promised-but-not-audited-here).
Above 24 nodes there is only one trial, on the earlier e33776d: 52 nodes on one machine kept every promise through 14 faults.

| with one machine down, until | one machine, six audits on 20 cores | separate machines |
| --- | --- | --- |
| an upload is acknowledged (bar: 10 s) | worst 5.9 s of 63; each seed's median 0.6 to 1.3 s | median 0.6 s, worst 3.9 s of 14 |
| every other node acknowledges | worst 13.8 s, next 8.7 s | worst 10.3 s, next 8.1 s; most nodes' clients pause for up to 6 s |
| three copies are back, if it is gone for good | worst 67 s; each seed's median 31 to 49 s | 43, 32 and 36 s, by `under_replicated` |

The second row leaves out figures that count a machine which another fault had taken away: 31 s on seed 47, and up to 210 s on the
separate machines. The 13.8 s was not looked into. The third leaves out seed 45, whose repairs began before the clock did. After a
power loss of all 24, uploads were acknowledged 14 to 18 s after the nodes were started. Damage that nobody read was repaired in 39 s
at most. With a retention of 30 s, the last file had left the disks 52 s after the last upload.

After a power loss of all, `under_replicated` says far too much for a while. In the round before, it began at 771, while the disks had
three copies of all but one of 5,418 runs. It errs on the safe side; the cause was not looked for.

That round, on 3defaf4, had the same plan. It found bug 10 and nothing else, in 410 faults and 30,133 runs; seeds 45 and 51 were ended
before their last read, since the code was about to change.

**A limit was loosened, and then restored.** When bug 8 broke the 120 s, the slow scrubber was at first documented, and the limit raised
to match. That was the wrong way round: the scrubber was fixed, and the 120 s came back. The limit is now lower for small stores, and
higher only where one round at the documented rate takes over 90 s. Seed 45 was then repeated on 3d4c8f8 with the very audit that had
failed, its workload and its flat 120 s: the two repairs took 41 and 88 s. Its row above has the later, heavier workload.

Four new probes were corrected after they had failed. Someone who had not written them read these changes, and found two checks that
could pass on nothing, which 39f26d1 mends.

- `submit` names a run after its file, `.tar` included.
- A refused upload gets its 503 only once its body has been sent, so the probe now finishes each body.
- All readers were waiting on a dead machine while 99 uploads were acknowledged. Bearable faults now have a client of their own.
- A holder that two nodes can't call may be replaced, by the rule that came with the fix of bug 7.

## The audit of 1a4b4b3

With the first deck only, and by someone who wrote neither the cluster nor the audit. Each seed was run once on it.

| cluster | faults | runs acknowledged | broken promises |
| --- | --- | --- | --- |
| 5 nodes on one machine, seed 11 | 81 | 3,002 | none |
| 5 nodes, seed 12 | 106 | 3,863 | none |
| 4 nodes, seed 14 | 81 | 2,323 | none |
| 5 nodes, seed 31 | 70 | 2,792 | none |
| 5 separate one-core machines, seed 21 | 17 | 2,389 | none |

That is **355 faults and 14,369 runs, with no trace or job lost, no verdict wrong or changed, and every job finished.** The 338 on
one machine include all 27 kinds and all twelve crash points, and were followed by 1,127 attacks, all repelled. The separate machines
had six power losses (two of all five), nine partitions, and two machines destroyed, a keeper among them; there the disks were not
searched, and nothing was attacked. No cluster had more than five nodes.
Just before, seeds 12 and 14 had passed on 51dafe4 too, with 110 faults each and 7,258 runs.

| with one machine down, until | one machine, four audits at once | separate machines |
| --- | --- | --- |
| an upload is acknowledged (bar: 10 s) | worst 8.2 s of 39; each seed's median 0.7 to 1.4 s | median 1.0 s, worst 4.9 s of 12 |
| every other node acknowledges | worst 13.5 s, next 9.2 s | median 3.3 s, worst 6.8 s |
| three copies are back, if it is gone for good | 17 to 36 s, of 9 | 33 and 43 s, by `under_replicated` |

The 8.2 and 13.5 s are one fault of seed 12, just after a power loss of all: the clients were still waiting out their own 20 s
timeouts on calls from before it. On the other seeds the first is 4.7 s at most. The 9.2 s came with a paused
node, and was not looked into. Nor was this: on the separate machines, 8 s after all five were started from a power loss, all were
ready while `under_replicated` was 707. It was 0 some 13 s later.

Three changes to fault tests were read by someone who had not made them, and are as strict as before:

- 29a724d compares `expect` too, and tries the peers' real calls. But no ad-hoc query without `expect` is now sent under faults,
  and a peers' call that the attacked node has not served is not tried.
- 9bbd51b exempts only the page's files, by a fixed list, and adds three ways of climbing out of them.
- In 7f3ed21, `Keepers.kill` removes the keeper's note in memory, so the older tests meet the same restart as before. Random
  kills that leave the note are therefore tried only by the audit and by the tests of whole nodes.

## Earlier figures

| cluster | commit | faults | runs acknowledged | broken promises |
| --- | --- | --- | --- | --- |
| 5 nodes on one machine, seed 11 | 3cf6ed2 | 110 | 4,669 | bug 4 |
| 5 nodes, seed 12 | 3cf6ed2 | 104 | 4,498 | bug 6, which ended it |
| 4 nodes, seed 14 | 44791b8 | 40 | 1,706 | bug 5, which ended it |
| 5 nodes, seed 15 | 678a6ab | 16 | 1,011 | none |
| 4 nodes, seed 16, pauses and empty disks | 678a6ab | 19 | 687 | none |
| 5 separate one-core machines, seed 21 | 44791b8 | 17 | 2,743 | none |

That is 306 faults, but on three commits, and no clean audit of one. In none of them was a trace or a job lost, or a verdict wrong or changed, and every job finished. Seed 11 has every kind of
fault and all twelve crash points. The separate machines had six power losses (two of all five), nine partitions, and two
machines destroyed, a keeper among them; there the disks were not searched, and nothing was attacked.

| with one machine down, until | one machine (seeds 12 to 16), busy with other work | separate machines |
| --- | --- | --- |
| an upload is acknowledged (bar: 10 s) | worst 5.4 s of 22 | median 0.9 s, worst 4.6 s of 12 |
| every other node acknowledges | worst 7.5 s | median 2.1 s, worst 6.7 s |
| three copies are back, if it is gone for good | 17 to 46 s, for 200 to 3,500 small runs | 35 s, twice, by `under_replicated` |

The first two are the longest silence while the machine was down, so they include a client's pause of up to 1.5 s. Seed 11 had
one of 29 s at one node: a new leader that had acknowledged nothing for 9 s when the next fault killed everybody. Of the third,
16 s are the session timeout and `--repair-after`.

## Where the audit itself was wrong

- It asked ad-hoc queries without the suite's `expect`, then wondered at a `reason` that only an unexpected verdict has. Now it
  sends `expect`, and compares that too.
- It guessed a peers' call that doesn't exist, and took the 405 for a way in. Now it tries the calls that the metrics name.
- It knew three paths that need no token; the page's files have been added to the promise, and to the audit.
- `ip netns exec` copies the mounts, so one node kept another's dead file system alive through its power loss.

## The audit of e59ab4d

After that round's last fixes, `e59ab4d` was audited once more on each store, and broke no promise.

| cluster | options | faults | runs acknowledged | checks kept |
| --- | --- | --- | --- | --- |
| 5 nodes, disks | `--seed 2105 --deck both --faults 28 --recovery --pace 1.5` | 34 | 2,753 | 33 of 33 |
| 4 nodes, Ceph | `--seed 2106 --ceph --faults 22 --recovery --pace 2` | 28 | 1,071 | 31 of 31 |

These runs did not try expiry, the overload limits, zones, five ZooKeeper servers or separate machines.

## The audit of 5a800e3e

After 0a21eca the cluster got drafts of suites, an owner for its bucket, the status `failed`, peaks, issues, and new rules for stopping, starting and silent
nodes. Someone who had written none of that listed the promises afresh, and added checks for bare names, late uploads, peaks, `sometimes`, `failed`,
mutes and merges, graceful stops and a second cluster.

**Can they fail?** Each has records that break it, in `test_checker.py`. Nodes of 0a21eca broke those for the hung disk (it stayed a member and kept its
job), the second cluster (both rebuilds succeeded), the forged backup (a false `never_held`), bare names (41 reports), and late uploads (cancelled checks
ran again, and deleted runs came back).

| | seed, commit | what happened | fix and regression test |
| --- | --- | --- | --- |
| 13 | `--seed 3102 --ceph --deck third`, 2e3e8888 | Uploading a run again did not retry its `failed` question: the guard against late uploads knew only cancellations. Its own test found it in the same hour | 1f7fcd8a; `FailedQuestionTest` |
| 14 | `--seed 3101 --deck all` and 3102, 2e3e8888 | Eleven long searches were unfinished three minutes after the last fault. All but one had searched 98% or more, and were waiting for the independent checker, which spent 10 to 15 s on each question before it gave up, without a checkpoint. I first took it for a livelock of questions that take turns, but turns double. 0a21eca is as slow; a test machine with four times as much work as cores made it show | 4e3f2875 gives up sooner. Seed 3101 then finished every job, on a somewhat less busy machine |
| 15 | `--seed 3101 --deck all`, abd9bd53 | A node whose links to the replicas were broken answered 404 for an issue that had just been listed. It could not read the reports, and took that for no failures | 7e63de5d: 503; `ObjectStoreTest.aNodeThatCannotReadTheReportsDoesNotDenyAnIssue` |
| 16 | `--seed 4101`, 5a800e3e | Two long searches ended 34 and 82 s after the audit's three minutes. One node worked through nine of them, one after another, and for the last two and a half minutes the other four had none. An idle node took only jobs that their owner had not started. That left out those that shared a core, those that had been running when their node crashed, and any that had met three crashes. We first blamed searches that are put back in line, but those did count as waiting | a80c23a5: the thief asks the owner which jobs have no core; `LongJobsTest`, which failed in all three ways |

Reading the code of issues before it landed showed three more holes, which [were closed](issues.md).

**Changes to fault tests** since 0a21eca were compared with the old ones. Whole classes moved to the profile `long`, which CI runs, and two tests
moved to the modules that they test, with the same assertions. One call in `NightlyHabitsTest` now names its version, as the contract requires. No limit, wait or seed changed.
Two additions to the audit were too weak, and were made stricter. The forged backup rebuilt the catalog before the record had been read back, which could have hidden a loss;
and the node whose disk hung need not have had a job, while a 503 for a run counted as "no jobs".

| cluster | commit, options of `audit run` | faults | runs acknowledged | checks kept |
| --- | --- | --- | --- | --- |
| 5 nodes | 2e3e8888, `--seed 3101 --deck all --faults 24 --pace 1.5`, before the new checks | 24 | 2,878 | 29 of 30: bug 14 |
| 4 nodes, Ceph | 2e3e8888, `--seed 3102 --ceph --deck third --pace 2` | 4 | 999 | 33 of 35: bugs 13 and 14 |
| 5 nodes | 3705091d, `--seed 3109 --deck third --recovery --pace 2` | 9 | 2,832 | 39 of 39 |
| 4 nodes, Ceph | 3705091d, `--seed 3108`: a second cluster and a lost catalog | 2 | | none broken, but stopped for time before the last reads |
| 4 nodes, Ceph | abd9bd53, `--seed 3110 --short --ceph --kinds bucket_taken` | 1 | 347 | 29 of 29 |
| 5 nodes | abd9bd53, `--seed 3101 --deck all --faults 24 --pace 1.5` | 24 | 2,201 | 34 of 35: bug 15 |
| 4 nodes, Ceph | 5a800e3e, `--seed 4102 --short --ceph`: the third deck with the second cluster, five faults of the store and its nodes, a pause, a partition and a power loss of all | 12 | 1,379 | 33 of 33 |
| 5 nodes | 5a800e3e, `--seed 4101 --faults 24 --pace 1.5`: the third deck, kills, pauses, partitions, power losses, a lost machine, old, empty, slow and damaged disks, clock jumps, a crash point and a flood | 24 | 2,802 | **34 of 35: bug 16** |
| 5 nodes | **7e63de5d, after the last fixes**, `--seed 4103 --short`: broken links, a power loss of all, a pause, a warm rolling restart and a lost catalog | 5 | 1,000 | 32 of 32 |

In none of them was a run lost, or a verdict wrong or changed. With one machine down, an upload was acknowledged within 4.9 s. A graceful stop took 4.2 s at most.
After the fix of bug 16, `--seed 4101 --faults 24 --pace 1.5` was run four times. It draws the first deck, so it does not repeat the run that found the bug, whose list of kinds was not written down.
It kept 32 of 32 checks on two builds along the way, and on the released engine (26b0a420), with one to two and a half times as much work as cores. On c0ad2bb7, with four to five times as much, 33 jobs
were unfinished at the limit. The engine changed before the last run, but so did the load, so that run does not show that the audit would pass on so busy a machine.

In seed 4101, three copies came back 105 s after a machine was lost, where the audit allows 120, and 17 to 43 s was usual. We suspected the limit on repair's bytes, but 2,800 of
the audit's runs are only some 500 MB. Repairing a small run is nearly all waiting, and with two workers a node the cluster restored 30 a second: 75 s for so many, with the 16 s before it
begins, and more on a busier machine. That record was not kept, so this is reckoned from a repeat with 578 runs. Nodes now have six workers (1632adc6). The cluster then restored about 50 runs a second, and 28 on
a machine with five times as much work as cores. A long audit on such a machine could still come near the limit.

The test machine had two to five times as much work as cores throughout. Only the last row is of the last commit, and it has the short form's smaller runs
and searches; two small changes, to issues and to an upload's memory, lie between it and the two rows before. Not tried at all: expiry, the overload limits,
zones, frozen ZooKeeper majorities, quiet damage, most crash points, a restored catalog on Ceph, and separate machines.

## The audit of c0ad2bb7

By someone who had written none of that round's changes: taking started jobs, preempting checks for memory, repair by whole runs, routing, bids for a
dead node's jobs, probing ZooKeeper servers, and drafts. Reading them showed no way to lose a run or a job, or to change a verdict.
**The runs were not clean.** No run was lost and no verdict was wrong or changed, and the protocol suite held wherever there were disks. But three checks broke.

| cluster | commit, options of `audit run` | faults | runs acknowledged | checks kept |
| --- | --- | --- | --- | --- |
| 5 nodes | c0ad2bb7, `--seed 4101 --faults 24 --pace 1.5` | 24 | 2,207 | 31 of 32: bug 17, 26 jobs |
| 5 nodes | c0ad2bb7, the same with the `--kinds` below | 24 | 2,525 | 33 of 35: bug 17, 3 jobs; bug 19 |
| 5 nodes | c0ad2bb7, `--seed 5101 --deck all --faults 22 --pace 1.5` | 23 | 4,164 | 35 of 37: bug 17, 52 jobs; bug 18 |
| 4 nodes, Ceph | c0ad2bb7, `--seed 5102 --ceph --nodes 4 --deck all --faults 10 --pace 2` | 10 | 1,226 | 31 of 32: bug 17, 14 jobs |
| 4 nodes, Ceph | 26b0a420, the same, after the fix for 17 | 10 | 737 | 32 of 32 |
| 5 nodes | 26b0a420's engine, the first row's options; run by the cluster's author | 24 | 1,432 | 32 of 32 |

The test machine had four to six times as much work as cores. That fell to less than two for the last minutes of the second and the fifth row, and for most of the sixth. So the two
clean runs do not show that the fix alone is enough. Seed 5101 and the second row were not repeated after the fixes, and no audit ran on 5ee64e81.

| | what happened | fix and regression test |
| --- | --- | --- |
| 17 | Long searches were unfinished three minutes after the last fault. No node was idle, so it is not bug 16, but bug 14 again: f5bbb11e had deleted its fix, and that fix's test, to save 72 lines | **In part.** 9d52a0d7 brings both back. With the audit's compiler flags, three of its suites took 31, 33 and 29 s of CPU without it, and 12, 27 and 26 s with it (2da0e4fb: 10, 30 and 31; once each). With `--no-certify` each takes 5 s. So most of such a job is still a confirmation that gives up, and it starts anew whenever the questions take turns |
| 18 | A suite that nests too deep got 500 and not 422: the parser overflowed its stack before it reached the limit of 200. It takes 14 frames a level, and their size depends on what has been compiled. With the parser compiled, `check` also failed on a valid query | 5ee64e81: 8 MiB of stack; `scripts/test-launcher`. A node that is made to compile large frames answered 500 to all of 120 deep suites before, and to none after |
| 19 | **A deleted run came back.** An upload waited 42 s on a hung disk. Its client gave up after 20 s and deleted the name, which had no run yet and so got no tombstone. Then the disk came back, and the upload was recorded. This code is older than the round | [Fixed later](bugs/late-upload-undoes-delete.md), with marks. A tombstone for a name without a run is no quick cure: clean-up and the rebuild take any tombstone as leave to drop files of that name that have no manifest |

**Bug 16's run can't be repeated exactly.** The options that were written down draw the first deck, but that run had the third deck and a flood, so it must have had
a `--kinds`. The second row follows its description: `hung_disk warm_rolling_restart failing_question kill kill_leader kill_all pause pause_leader partition
partition_leader power_loss power_loss_of_all machine_gone old_disk empty_disk slow_disk flipped_bits clock_jump crash_point flood`. Nodes took jobs from each other to the end,
and its three late searches were on three nodes, 2 to 8 s over. Write the whole command down.

**Changes to tests** since 2da0e4fb in `cluster`, `cli` and `audit` lowered no limit, wait, seed or assertion. `ColumnCacheTest` went with its class. Four needed a closer look:

- `RepairShareTest` gave the throttle's new argument the value at which repair never yields. That kept the old test, but left the slowest case out of it. Its limits now hold for both values.
- Streamed downloads made `SimulatedNetwork` kinder in one way: once a file had begun, a paused sender went on sending and no silence was too long. Both now time out.
- The new `SchedulingRulesTest` allows a stop 14 s for each check begun, where a draft had 15 s in all. With two checks that is not as strict, and can't fail, since a stop ends at 25 s. But the five
  histories that the build plays have one each. **Of the first 40 histories, 12 fail:** nine take 15 to 22 s, and three more leave a job behind. In the one that was traced (`-Dseed=6`), an upload was being
  validated when the stop came, and the node began its check too. The promised 30 s hold in all 40, and a job that is left moves when the node leaves. **Open.**
- `NightWaitsBenchmark` is new, and its bar was never moved. The build does not run it, so it guards nothing. With the stricter network, ten histories of each fault added 7.7 s at most; its author saw about one in thirty miss the 10 s.

With one machine down, an upload was acknowledged within 5.0 s. The slowest surviving node once took 19.5 s, which was not looked into. Three copies were back 20, 42 and 72 s after a machine was lost.
Not tried: the recovery deck, expiry, zones, five ZooKeeper servers, a second cluster on a bucket, most crash points, full-size runs, and separate machines.
