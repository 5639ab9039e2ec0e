# Lastingly wrong listings can hide what the index lacks

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): the bucket has a log. This file is about 2.1.
Its state then: open for what older versions have stored, and for nodes that enrol at one moment. Fixed for late puts of heads and of the list of nodes, for late deletions, and for suites. WRONG: a false pass, only after the catalog is lost or restored, and on a store that breaks what [promises.md](../../docs/promises.md#on-an-object-store) asks of it.

## How it showed

The developer of [the last fix](wrong-listings-still-hide-a-rejection.md) showed it in simulation. Four puts of a node's heads timed out, and landed after a later run was acknowledged and the node was killed.
Listings then left that run out, and the rebuild did not name it.

By reading, there were three more ways:

- One late put is enough if it is of an earlier process that never stored a head, or that had moved on by two, and the next process is killed too before it mends the head, which takes up to a minute.
- What an older version stores is in the index only after the first sweep of the upgraded cluster.
- After a restore, only the survey reads the index. Until it ends, a suite's bare name may mean an earlier text. A loss of the last moments, which the count can't show, starts no survey.

## Cause

An object that gets alone find has a key that is known beforehand, and so is written more than once. Without conditional puts, a late one can set it back.

## Fix

A head is no longer written over. Each version has the next number, and so a key of its own (`HeadVersions`). Gets find the latest by doubling and halving. A put that has failed or hangs is sent again with the same bytes.
An earlier process can have been putting only the number after the latest. So a new one fills that number, and acknowledges nothing before it has stored the next. No late put, however many there are, can then replace what an acknowledgement rests on.
After an hour a node deletes its old versions, but for the few that the search comes by. The four heads of the version before are still read.

Until the survey ends, a suite's bare name, the list of suites and all changes to them get 503.

A loss of the last moments needed nothing. A call of this version is in the catalog before it waits for the count, so its loss starts a survey (`LastMomentsTest`). One of an older version is the first case below.

## Two more late requests

Both were found while that fix was built, and in both the node must be killed within the minute in which it would mend the index.

- All nodes write the one object that names them, and a late put of it took off a node that had joined since. Now a node is also in a register (`NodeRegister`) before it acknowledges anything, and readers take both.
  Its entries are numbered, name all members, and are never changed. Lamport's splitter, which needs only puts and gets, lets at most one attempt put each.
- The sweep deleted all versions of the head of a node that had been gone for an hour, and a late deletion could hit that node after its return. Now it adopts the keys as before, notes that under `index/adopted/`, and leaves the versions that the search comes by.
  A node that returns goes on from those, so no number is used twice.

## What is open

**What an older version has stored can't be found.** It gives a manifest a key with 64 random bits, and puts that key nowhere. Take a bucket whose listings have always left that run out, and a catalog that has lost it.
Each request that does not guess the key gets the answer of a sound bucket without the run. So a node that refused here would have to refuse every rebuild after an upgrade.
That holds until an upgraded node has met the run. By reading, the gap lasts until the first sweep with right listings, which is longer if the catalog still has the run. Nothing was built for that.

By reading, the late put of the list can still do its harm if the register fails too. Neither way has a test.

- Nodes that enrol at one moment can spoil each other's attempts. After four a node goes on with the list alone, and tries again each minute, since to refuse would stop a sound cluster.
- If the store applies one put of a claim twice, two such nodes can both get an entry's number. That matters only if one of them does not yet know of the other.

Nodes of earlier versions enrol in no register, and their sweeps still delete whole heads.

## Test

In `HiddenRunsTest`, `norDoAnyNumberOfThem`, whose first case was expected to fail before, and `norDoThoseOfEarlierProcessesOrThoseThatWereConfirmed`. `SuiteVersionTableTest.aBareNameHasNoMeaningUntilARestoredCatalogIsSurveyed`. All failed without the fix.
`oldVersionsOfAHeadGoAndTheLatestIsStillFound` and `theHeadsOfAnEarlierVersionAreRead` guard the new format. Two older tests there now look for heads under the new prefix.

`norDoThoseOfTheListOfNodes`, which was expected to fail in `OpenBugsTest` before, and `aLateDeletionDoesNotHitANodeThatHasReturned` failed without their fixes. `aSlowNodeTakesNoOtherOffTheRegister` guards the register.
`theIndexKeepsEachRunOfManyAndForgetsTheRest` asked that no version of an adopted head be left, which was the cause. It now asks that only those of the search be left, and removes these itself before it asks the rest as before.

`OpenBugsTest.aRunOfAnOlderVersionIsFoundThoughListingsHaveAlwaysLeftItOut` in `cluster/store` is expected to fail.

## Cost

`index/versions/` in the bucket, with an hour's versions of each head. An acknowledgement waits for one put as before, and a node's first in a session for two. Each put is followed by a deletion, and each node that has written lists its versions once a minute.
Finding a head takes up to four more gets for each doubling of its number: about 60 after a million puts. A node does that before its first write in a session and once in each minute in which it writes, and a survey or a rebuild for each node.
The version with four heads does not read the new ones, so during an upgrade from it its nodes' surveys and rebuilds rely more on listings.

The register has three small objects for each time that a node wrote which no recent entry named. A process's first write takes some ten more requests, and a survey or a rebuild one get for each entry.
A node that has gone for good leaves up to two objects for each doubling of its head's number, for ever. Each sweep takes a listing and a get for it, and each survey or rebuild reads its head and asks for its deleted pages. That grows with the names that a cluster has retired.

A suite's bare name takes one more read of the catalog, and has no answer while a restored catalog is surveyed. Nothing is measured.

## Review

Run with real nodes, by someone who did not write the fix. **It found one new way, and one gap.** Both need wrong listings.

- An edit of a suite was repeated while its first call waited for a put of the head, and that put failed. The repetition was acknowledged, but the first call took the key out of the index.
  The rebuild then succeeded without the edit, and a bad run passed, three times of three. The version with four heads kept the edit in two runs of two. [Fixed since](failed-call-unindexes-its-repetition.md).
- During a survey, an edit that listings leave out was 404 by its exact name, and missing from the suite's list of versions. The bare name got 503, as it should. [Fixed since](survey-denies-a-suites-version.md).

Late puts did no harm. Three in ten puts of a head timed out, the node was killed six times, and each time all puts landed again, the earliest last. The index had all 164 runs. With four heads it lacked 125 of 175.
Rolling upgrades under load, from four heads and from 2.0, lost nothing. From four heads the index had all 440 runs. From 2.0 it had those stored after the upgrade, and lacked most earlier ones, as said above.
With 200 ms for each request to the bucket, a node's first upload in a new session took 11.5 s, and later ones 1.7 s. With `--zookeeper` that follows each election. Pruning and the adoption of a head were only read. That led to [one more fix](slow-join-sets-a-head-back.md).

The tests of late puts and of bare names failed with the fix taken out, and no changed test is weaker.
The page count in `theIndexKeepsEachRunOfManyAndForgetsTheRest` failed on 7 of 110 seeds, through no fault of the index: the notes of the deletions rightly stay, and a page has no fixed size. It also passed when no key was forgotten.

The register and the adoption were run with real nodes, by someone who did not write them. **No run was hidden or lost, but nodes that enrol at once often get no entry.**

- Three clusters of six or eight nodes made their first writes at once, with 100 or 300 ms for a request. One began with three nodes of `2728ba34`, which were upgraded. Two more nodes joined each, and in two clusters they left, were adopted and returned.
  Then all were killed, the index's shared puts and its deletions landed again, the earliest last, and listings hid all runs. The list had lost both new nodes, yet the rebuilds named all 120 runs, and with right listings gave them back.
- Eight nodes that wrote first at one moment were left without an entry in three trials of twelve. One cluster had it after a minute. On Ceph there was none after two, since nodes that start together also try again together.
  So long they have only the list, as before, and each spoilt number stays and costs a survey three gets. If one node writes first, as when a suite is stored, its entry serves all.
- No upload failed. Those first ones took 8 to 10 s at 100 ms when all attempts were spoilt, and 4 to 5 s beside older nodes, which took 3 s. At 300 ms they took up to 17 s.

No more than ten nodes were run, and no adopted head had pages.
