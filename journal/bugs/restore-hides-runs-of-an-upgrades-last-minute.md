# A restore hid the runs of the minute after an upgrade

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): no older node runs beside a new one. This file is about 2.1.
Its state then: open for some uploads that a node of an older version has itself answered. Fixed for what an upgraded node answers, but for the rare cases below. WRONG until the rebuild, and a run whose name goes to other logs meanwhile does not come back.

## How it showed

A tester of every promise found it in a racing load. The last node was upgraded, the `keeper` folder was copied, a failing run was uploaded and pinned, and the copy was restored.
The run was 404, its batch passed without it, and other logs got its name.

## Cause

Version 1.0 deletes without a tombstone. So a manifest whose run the catalog lacks is no sign of a loss if it is as old as the last sight of an older node.
That went by the cluster's clock, which ticks once a minute, and a node counted as seen for another minute after it had left. 2.0 counted like 1.0. A lost rejection of a new batch was overlooked in the same way.

## Fix

A node notes an older one for the last time when that has left. If none is left then, it adds 100 ms to the clock, so all that is stored afterwards is later (`ClusterTerms.noteOlderVersions`).

A 2.0 node is told from a 1.0 node by a call that only it knows. It leaves tombstones, and can't forget one within a tick, whatever its retention. So the runs of the tick in which it was last seen are missed like any other.

That left the rest of the tick, if the copy was taken beside a 1.0 node. For that a manifest now has the number of the transaction that recorded its run (`created`). ZooKeeper keeps the number of the last one that gave the run's shard a child or took one,
whichever version did it. If that is lower, this catalog has never had the run, so nobody has deleted it (`RunTable.isFromBefore`). In a sound catalog it can't be lower.

A new batch's rejection comes back too, [also some ticks later](late-nodes-rejection-stays-lost-beside-an-older-node.md), unless the catalog has its receipt, which an older version leaves alone when it deletes the batch. A rejection's note now has the mark of the older versions, by which it is known to have had a receipt,
and one that comes back gets its receipt again.

## What is open

- A run that a 1.0 node has acknowledged has no manifest until an upgraded replica adds one, and is not missed without. No fix is possible, by reading: its files are those of a run that 1.0 has deleted before the copy and not yet cleaned up,
  and to miss that would refuse a sound cluster. Nor does an older version store anything outside the catalog before it answers with a rejection.
- The tick of the copy is still open for a manifest without `created`, as when a 2.0 node writes it beside a 1.0 node. So it is if the restored catalog gains or loses another run in the same one of its 256 shards before any disk with the manifest is compared.
  Nothing was built for those.
- By reading, a new batch's rejection stays lost until the rebuild if the catalog had seen no older node by then, and sees one after the restore, before any node has compared the note. That note has no mark. Nothing was built for that either.

## Test

`MissingRunsTest.whatIsStoredJustAfterTheLastOlderNodeHasLeftIsMissed` and `soIsARunThatIsStoredBesideAnOlderNode`. The latter's case for 1.0 failed without `created`, and `aNewBatchsRejectionBesideAnOlderNodeIsBackUnlessThatHasDeletedIt` without its part of the fix.
`butNotOneThatVersionOneHasDeletedThen` is the sound cluster. `OpenBugsTest.aRestoredCatalogMissesARunThatVersionOneHasAcknowledged` is expected to fail.

The tester's case passes with real nodes of 1.0 and 2.0. So does a copy beside a real 1.0 node, all within one tick: the later run and its batch got 503 until the rebuild, and a new batch's rejection was back. A run that the 1.0 node had deleted while a holder was down held nothing up.

## Cost

One more call to each older node, when it is first asked for its terms. The step can put the clock's next tick off by a minute. `/missing` has the new key `tombstonesLeft`; without it, a node counts as 1.0.
A manifest has the new key `created`, which older nodes drop. Each rejection takes one more read, and one that comes back after an upgrade one more write.

## Review

This is of the fix before `created` and the rejections' receipts were added.
Read, and run on real nodes, by a tester who did not write it. The original case passes with 2.0. A sound cluster was not refused: a node of 2.0, and then one of 1.0, deleted runs that newer nodes had stored, while a holder was down, and all stayed 404.
Nor did a rolling upgrade from 1.0 under a racing load, with three kills, bring any 503 for missing runs. No run expired early across an upgrade from 2.0.
Not tried: more than 50 nodes, of which only the first 50 are asked for their version, and the tests without the fix. No existing test was made weaker.
The load that first showed it, an upgrade from 1.0, was run up to its second rebuild, without the final reading (6,918 attempts). No run was hidden. Six that were deleted while 1.0 nodes were members came back with the first rebuild, which exited 4 over name clashes, as before the fix.

Another tester read `created` and the receipts, and ran them on real nodes. With a copy taken beside four 1.0 nodes, and in a bucket beside two of 2.0, 12 later runs got 503 until the rebuild, and a new batch's rejection was back. Beside two of 1.0, 2728ba34 answered 404 for all.
Rolling upgrades of four nodes from 1.0, 2.0 and 2728ba34, with 60 runs, 320 rejections, deletions while a node was down, and then a kill of all, ended with nothing refused and nothing back.
A rebuild afterwards brought back runs that 1.0 had deleted, as is documented, and two batches of rejections that 2.0 had deleted. 2728ba34 does the latter too.
`CatalogArchiveTest` now ignores `created`, rightly: like `catalog` it belongs to one catalog, and all that it compared before is still compared. No other test was made weaker. They pass, and were not run without the fix.

**It is not fixed for all that an upgraded node answers.** If an older node stays a member after the restore, beside an upgraded one, and the node with the note starts 110 s later, a new batch's rejection does not come back until a rebuild, which nothing asks for.
The batch passed, in two runs of two. `hasReceipt` covers only the tick in which an older node was last seen, and that moves on. That has been [fixed since](late-nodes-rejection-stays-lost-beside-an-older-node.md).
