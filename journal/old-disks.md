# A keeper that comes back with an old disk

## The problem

ZooKeeper assumes that a server's disk holds whatever the server once acknowledged. A restored snapshot of a
machine, a replaced disk, a log that lost its tail: each breaks that, and nothing on the disk shows it. Take keepers
A, B and C. C lags. A and B acknowledge a write. B comes back with yesterday's disk while A is down. B and C are a
majority, elect one of themselves, and when A returns it is told to truncate. The design's trial lost a write that
way, and `OldDiskTest.canaryZooKeeperAloneLosesTheWrites` does it on every build: 30 of 30 lost.

## What a starting keeper does

1. **It reads its whole disk** (`Disk`, `CheckedLog`, `Seal`). What passes is a state that it really was in once. What
   fails counts as blank, and is moved to `keeper.damaged` only when step 2 has found a sound copy elsewhere.
2. **It assumes that it is the stale one**, and asks the *other* keepers how far their disks have come, until it has
   heard enough of them to meet every majority that it may have been part of: 2 of 2 others, or 3 of 4. The furthest
   answer is its **floor**. It also takes over the highest epoch that any has promised, and their newest list of
   keepers (`Comparison`).
3. **It runs ZooKeeper, but accepts only a leader at or past the floor** (`Peer`). It asks the winner of each election
   for its position; if that is too low, it neither follows nor leads, and ZooKeeper elects again. Once a leader has
   brought it up to date, it is an ordinary server.

Why that is enough. A write that the keeper has forgotten was on a majority, so on one of those that answered, so the
floor is at or past it. Zab guarantees that a server at or past the position of a committed write holds that write.
ZooKeeper counts a follower in a quorum only after giving it the leader's whole history. So the keeper is never part
of a quorum that lacks the write. If the keeper was not stale after all, plain ZooKeeper was already safe.

A position is the last *synced* zxid, or the start of the current epoch if that is later. ZooKeeper's own "last
logged zxid" is really the last *applied* one, which on a running server can be behind what it has acknowledged.

| case | what happens |
| --- | --- |
| one restarts beside a working quorum | hears both, follows the leader; about a second |
| two of three restart, or all three | each hears both others; the furthest starts first and wins |
| an uncommitted tail | may set the floor. Its owner wins and commits it, or the others reach a later epoch, which is past it |
| the furthest keeper dies after answering | the others refuse each other as leader, and wait for it |
| first boot | all disks are blank, which two wiped ones beside a third that is down would be too: so all keepers must be there |
| a failing or full disk | the keeper leaves the quorum, and starts again from step 1 when the disk takes writes |
| a replaced keeper | the newcomer gets a new server id and a blank disk. An old disk also has an old list, so enough must answer from the newest list, and from any proposed one |

## The options

| option | verdict |
| --- | --- |
| `db.autocreate=false`, ZooKeeper's own guard | covers only an empty disk, and needs an operator at first boot |
| catch up as an observer, then restart as a voter | the design's wording. Needs a second identity, and a separate protocol for a full outage |
| commit a write through the others, then start unguarded | correct, and very small; but again says nothing of a full outage |
| after an outage, compare disks and then start everybody | my first idea, and wrong: the two that are behind can elect each other before the third is heard, or after it dies. `theWitnessDiesWhileTheOthersCatchUp` is that case |
| copy the furthest keeper's files | a replication protocol of our own, beside ZooKeeper's |
| **a floor on who may lead** | chosen: one rule for every case, and ZooKeeper still moves all data |

These were weighed on paper; only the last was built.

## What it costs

With three keepers, **one whose machine restarts while another is down waits for it**, though two are up. No protocol can do
better without a further witness (see below): "B is current" and "B is old and C lags" look exactly alike to B and C. Five
keepers bear one that is down and any number of restarts. The protection is for one stale disk at a time; several that
are visibly blank are survived too, as long as some keeper has the writes. A damaged majority waits for the operator.

A disk of another history is [told apart by marks](bugs/keeper-from-before-a-rebuild-takes-over.md). Not covered: of five keepers,
a promise made to a would-be leader that doesn't answer is not recovered; that matters only for the seconds until
that leader gives up.

## A second witness: the machine's memory

At first every restart waited like that. Two of three killed and one started again, or a crash or an upgrade while a
third machine was away, stopped the cluster although no disk was old. Those are far commoner than old disks.

| option | verdict |
| --- | --- |
| trust the disk after waiting a while | loses exactly the write that all this is for |
| the survivor swears that it has missed nothing | it can't know: it may have been paused while the other two went on |
| each keeper streams its position to the others, and a cleanly closed connection makes that its last word | sound on paper, but a failure detector of our own, and a proxy can close a connection too |
| recognise a copied folder by its inodes and change times | blind to a snapshot of the volume |
| **a note in `/dev/shm`, renewed before each acknowledgement** | chosen: no restored disk brings it back, and it costs one small write to memory a commit |

The note (`Voucher`) has the disk's id, position, promised epoch and list of keepers. A disk that has reached it has
forgotten nothing, so the keeper starts as plain ZooKeeper would. Any other disk, or no note, means steps 2 and 3
above, and the note is removed until the keeper has caught up. Otherwise it would still vouch for the earlier disk after
a life on a blank one.

Its weakness is a note that is itself old: a snapshot of a machine with its memory, or a machine that returns without a
reboot after another has served under its name. So it expires after ten minutes by the time of day. A wrong clock can
only make the keeper wait, or restore that weakness. `VoucherTest` has the cases; the older tests remove the note with each kill.

## What ZooKeeper does not notice on its own disk

- A log that ends early, or is missing, in the middle of the replay. The last zxid is right and there is a hole before
  it. We demand consecutive zxids, and across epochs the digest that ZooKeeper records but only logs about.
- `currentEpoch` and `acceptedEpoch` are plain digits. One flipped bit would win an election. They now come from a
  file with a checksum, which also names the zxid at which the epoch began: a copy taken while the server ran can
  have a newer epoch than its logs.
- A leader sends followers what it reads from its logs, holes included. That is switched off: memory or a snapshot.
- It syncs a new log, but not the folder that names it, nor its own snapshots, nor a truncation.

## Tests, and what they found

`OldDiskTest`, `RestartTest` and `DamagedDiskTest` use real processes, and `ComparisonTest` shows that the count of answers is exactly what safety needs. The random one (kill one, two or three under
load, one returns old or blank, and another kill falls in the recovery) ran 45 rounds on seed 2305641596746 with
nothing lost. A real full disk (a small tmpfs) and cutting off the leader were tried by hand in network namespaces.

That trial found one bug. A node that was replacing a keeper said "ready" as soon as it saw that it was not yet a
keeper. The script, like any operator, went on to stop the next keeper, and the cluster stood still until that one
returned. Such a node is now ready only once it follows the leader.

The audit found a worse one (`--seed 1 --kinds power_loss_of_all`). Power was cut on all machines seven seconds after
their first boot. ZooKeeper had not synced the empty first snapshot, refuses logs without one, and so no keeper had a
sound disk. I had taken "the log is synced" for "the disk is", and `kill -9`, which keeps the page cache, can't show the
difference. Now every snapshot is synced, and so is the whole folder before the keeper votes. `SyncTest` is the regression test.

The audit's logs showed two more things. After a failed `fsync`, a keeper re-read its log from the page cache, carried
on, and had a hole on disk that only its next power cut revealed (it was found, and mended from the others). The newest
logs are now written again at each start. And ZooKeeper logs "First digest mismatch" when a follower is sent a snapshot
under load. That snapshot already has some of the transactions that follow it, so the digests differ for a moment; the
same keepers later replayed their logs with no mismatch. There it is a false alarm, but [it was not always](bugs/returning-keeper-splits-catalog.md).

My first fix of the power cut synced the folder while reading it. So an `fsync` that failed for five seconds on all
keepers made each call its sound disk damaged (audit seed 11). Syncing now comes after the verdict on the disk, and a
failure there is only retried (`SyncTest.aSoundFolderIsJudgedWithoutSyncingIt`). A failure to *read* is
[no damage either](bugs/passing-read-error-discards-catalog.md).
