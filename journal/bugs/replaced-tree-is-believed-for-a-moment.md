# A node that keeps its session believes a replaced catalog until it has compared its disk

Status: fixed in 3.0, as the last section says. Until then it was open for a catalog that an earlier version had split. WRONG for a second, and nothing was lost.

## How it showed

A reviewer of [an earlier fix](healed-split-hides-its-runs.md) found it in simulation. A ZooKeeper server's tree is replaced, and its clients keep their sessions. At first, a batch is shown without a run that only the old tree had.

Real servers then kept a session in three cases: a catalog that an earlier version had split gave way; most servers were emptied, beside one that lagged; and all `keeper` folders were restored within the session's time.

## Cause

To a client this is a new connection, as after any election, and `CatalogComparison` then runs in the background. Only in a new session does a node compare before it answers.
Even then, a read that had been admitted before could go on in the new session, and answer from its tree.

## Fix

The servers end all sessions where the tree may be another (`SessionEnder`).

- Before a new leader serves, it asks the servers whether their disks are known to be current: they have kept running, or have a restart marker. If a majority is, and [has nothing that the leader lacks](woken-server-vouches-for-a-stale-leader.md), no committed write can be missing, and the sessions go on.
  Otherwise it renews none of them, and its first writes close them. If it dies first, [the next leader does](next-leader-keeps-doubted-sessions.md).
- A server whose tree is outvoted takes no more clients, and closes all sessions before it gives way. If it can't, it starts again and is found out again.
- A `GET` gets 503 if the node's session has changed before its answer is ready.

An external ensemble (`--zookeeper`) says nothing of its disks. If it loses committed writes and keeps its sessions, a node that had seen none of those writes can't tell that from an election. So there the node ends the session:

- It never connects a session twice (`PersistentSession`). Each new connection is a new session, in which it compares before it answers.
- Before it tells another node that it has compared, it writes to the catalog. The old session's node is still listed, and may not have noticed that its server has gone.

With a bucket, a new session notices a loss by the bucket's count. The halves of a split catalog have the same count, so there only the sweep found the other half's runs.
Now a server that gives way first creates the znode `/cutcheck/gave-way`. A node that finds it as it begins a session starts a survey of the bucket, and deletes it. No batch is shown until that survey ends.

## What is open

- [An odd leader may send its tree](#an-odd-leader-that-sends-its-tree) to all others.
- A server that can't end the sessions in 5 s starts again. In a trial, its disk then counted as damaged, for the digests in its log, and was replaced. So it was not found out again, and the sessions went on. The same follows any restart before it is found out. Nothing was built for that.
- An odd follower that returns too late to catch up from the leader's memory is sent a snapshot. No tree gives way then, and no session ends. Nothing was built for that, and it has no test of its own.
- Until the odd server is found out, which takes a few seconds, each half answers as it did before the upgrade.

A leader of an older version ends no session, and nor does an older node with an external ensemble. An older node starts no survey for that znode.

## Test

`SessionEndTest`, with real servers. Its five cases in which the session must end failed without the fix; in the sixth it outlasts elections. `SessionEnderTest`, and `ReadinessTest.aReadThatWaitsItsWayIntoAnotherSessionIsRefused`, which failed too.
For an external ensemble, `SessionEndTest.aNodeGivesItUpWhenAnExternalEnsembleIsRestored` and `ReplacedTreeTest.aNodeThatHasNotNoticedThatItsExternalServerHasGoneVouchesForNothing`. Each failed without its part of the fix.
For equal counts, `ReplacedTreeTest.norWhenBothHalvesHaveTheBucketsCount`, which failed without the nodes' part, and `SessionEndTest.itEndsWhenAnOddTreeGivesWay`, which now also looks for the znode.
`ReplacedTreeTest.notEvenInTheFirstMoment` is still expected to fail. It keeps a session across a replaced tree, as an odd leader's snapshot does.
So is `SessionEndTest.alsoWhenAnOddServerStartsAgainBeforeItHasGivenWay`. It kills the odd server while too few run to outvote it, since only a race could stall its 5 s. Its disk then counts as damaged, as in that trial.

By hand, once each: of four real nodes with sessions of 60 s, two servers were emptied beside one that lagged, while four clients read the batch from the fourth node.
Without the leader's part of the fix, eight answers showed it without its late run. With it all were 503, until the rebuild gave the run back.

Also by hand: four real nodes used three plain ZooKeeper servers, whose folders were restored twice. Without the fix 23 answers showed a batch without its late run. With it all 2,066 were 503, and the rebuilds gave the runs back.
Before that a server was killed six times under load. All 238 acknowledged runs got their right verdicts.

## Cost

Each election takes one more call to the servers' status ports, which is not measured. It waits for a silent server only if that decides it, and for 6 s at most.
All nodes join again after most servers have rebooted, or don't answer that call, even if nothing was lost. A read that waits gets 503 when its node has a new session. No format or protocol changes.

With `--zookeeper`, a node joins again whenever its connection breaks, and so all do after each election. It answers 503 until it has read its manifests, and its jobs are taken for those of a node that has restarted.
In the run above all were ready 1 to 5 s after a server was killed, and without the fix within 1.3 s. That grows with the number of runs on a disk.

With a bucket, batches get 503 after a tree has given way, until a coordinator has begun its survey, in up to 15 s, and has read all manifests. Each new session takes one more read. On disks the znode stays, and means nothing.

## Review

Of the part for embedded servers. Run with real nodes, by someone who did not write the fix. **It was broken in two ways**, each with 200 answers that showed a batch without its five failed runs:

- Of five servers, two had old folders, two lagged, and the fifth was paused. It woke while the new leader waited for its word, and counted as current though the leader lacked its writes.
  The sessions were kept in four runs of four, with wrong answers in three. When it woke later they ended. [Fixed since](woken-server-vouches-for-a-stale-leader.md).
- All three folders were restored, and the first leader was killed as it started. With a plain kill 2 ms after its warning, or a stalled file access, the session was kept in five runs of six, with wrong answers in three.
  Kills at five other moments did no harm, nor did four after two servers were emptied beside one that lagged. [Fixed since](next-leader-keeps-doubted-sessions.md).

Nine ordinary elections under TLS and light load (kill, pause, stop, reboot, an emptied disk, all processes killed) made no leader end the sessions, nor did rolling upgrades from 1.0 and 2.0.
Uploads and long polls went on across three forced ends: 282 runs, none lost, and all verdicts right. The `LearnerHandler` errors of these runs were closed connections, and twice a fall back to a snapshot.
An odd tree that gives way, and a bucket, were not run.

Of the part for an external ensemble, by someone who did not write it. **Nothing broke.** Real nodes used one plain ZooKeeper server through relays, mostly with a chroot. Several servers and `--zookeeper-tls` were not run.

- Four nodes took uploads, deletions and reads through 62 rounds of reset connections and killed servers, half on disks and half on a bucket. None of 600 runs was lost or came back, and no answer was wrong.
- The server's folder was restored four times, once with a node paused and once with connections being reset. All 3,874 reads of the batch were 503, and each rebuild gave the run back.
- A long search went on through twelve resets of all connections, and was not set aside.

Both new tests failed with the fix taken out.

Of the znode for a bucket, by someone who did not write it. **Both parts work together.** Four real nodes used a bucket whose listings of runs took 7 s or more. The split was made by hand, by taking a failed run out of two stopped servers' trees.

- The odd server led once and followed twice. After it had given way, all 13,329 reads of the batch were 503, and each rebuild gave the run back. With `2728ba34`, 327 reads showed the batch without the run.
- Other batches were served again after 28 s. With listings of 12 s they were not in 60 s, which was not looked into.
- Until it was found out, and that took up to 4 s, some reads lacked the run, as said above.
- When the odd server came 9 s late, no tree gave way and the session went on. It was never found to differ, so it must have had a snapshot. That is the third open case above.

A catalog that 2.0 had really split was not run, nor were older nodes beside these.

## An odd leader that sends its tree

`SessionEndTest.itEndsWhenAnOddTreeGivesWay` once failed in a full run under load. One server had lagged at the kill and the other came late, so the odd leader sent both a snapshot. No tree was left to give way, and the session went on in the odd one.
That is one more open case, for a catalog that an earlier version had split, on disks too.
`alsoWhenAnOddLeaderSendsItsTreeToAllOthers` plays it on purpose, and is expected to fail. The first test now makes sure that the servers have died at one position, so that it always plays the case of its name.

**An attempt failed.** A follower compared each snapshot with the tree that it replaced, and ended all sessions if the snapshot had a znode from before the old tree's last write which that tree lacked. The open test then passed, once.
But it also ended all sessions of a sound ensemble of three real servers. The leader had logged a deletion that was never committed, and came back after 600 writes. Its tree lacked that znode, and nothing in a snapshot says where an epoch's committed writes ended.
A leader that is cut off under load is in that state, so all nodes would join again after an ordinary fault. To end the sessions at each snapshot would do so more often. By reading, the attempt also came too late, since the others serve before that follower can act. It was not kept.

## Mended in 3.0

A split can only be in the old tree. The log's znodes are made after the upgrade's stop, by writes that every server applies, so a session that outlasts an odd tree sees the same `/head`.
The one reader of the old tree is the migration, and there the split was worse than this entry said: it needed no replaced tree at all. Each disk is held against its own node's server,
and the leader imports from its own. An odd leader could so upgrade a tree without the others' runs in the seconds before it was outvoted, and for good.

So the migration now has every server's node hash the locked tree, before the last check and again before the seal (`TreeCopies`). It refuses if they differ, and begins again if they have changed.
That costs two more walks of the tree. `TreeComparison`, its thread and the sessions' end for an outvoted tree are deleted, with their four tests in `SessionEndTest` and `ForeignDiskTest`, two of which were expected to fail.
`SplitTreeTest` plays both cases on the tree of 1.0, and each fails without the comparison.
The first message named too short a cure, as a reviewer's wish for a test of it showed: a follower that has logged another tree's digests counts as damaged at its next start, and two such wait for the operator.
`test_a_split_catalog_is_refused_until_version_2_1_has_rebuilt_it` now carries the cure out on real nodes.
