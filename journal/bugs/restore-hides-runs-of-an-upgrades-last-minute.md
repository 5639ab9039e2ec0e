# A restore hid the runs of the minute after an upgrade

Status: open for a copy that is taken while a 1.0 node is a member. Fixed otherwise. WRONG until the rebuild, and a run whose name goes to other logs meanwhile does not come back.

## How it showed

A tester of every promise found it in a racing load. The last node was upgraded, the `keeper` folder was copied, a failing run was uploaded and pinned, and the copy was restored.
The run was 404, its batch passed without it, and other logs got its name.

## Cause

Version 1.0 deletes without a tombstone. So a manifest whose run the catalog lacks is no sign of a loss if it is as old as the last sight of an older node.
That went by the cluster's clock, which ticks once a minute, and a node counted as seen for another minute after it had left. 2.0 counted like 1.0. A lost rejection of a new batch was overlooked in the same way.

## Fix

A node notes an older one for the last time when that has left. If none is left then, it adds 100 ms to the clock, so all that is stored afterwards is later (`ClusterTerms.noteOlderVersions`).

A 2.0 node is told from a 1.0 node by a call that only it knows. It leaves tombstones, and can't forget one within a tick, whatever its retention. So the runs of the tick in which it was last seen are missed like any other.

## What is open

If the copy is taken while a 1.0 node is a member, the runs that are uploaded in the rest of that tick, a minute at most, and before that node leaves, are still not missed. They look like runs that it has deleted, and to miss those would refuse a sound cluster.
Manifests could carry their shard's fence, which shows that nothing was deleted since. That was not built, and would not help with what the 1.0 node itself acknowledges, since it writes no manifest.
By reading, the same minute is left for a rejection in a batch that the copy lacks, also beside 2.0, which deletes rejections unrecorded.

## Test

`MissingRunsTest.whatIsStoredJustAfterTheLastOlderNodeHasLeftIsMissed` and `soIsARunThatIsStoredBesideAnOlderNode`, whose case for 1.0 is expected to fail.
The tester's case passes with real nodes of 1.0 and 2.0.

## Cost

One more call to each older node, when it is first asked for its terms. The step can put the clock's next tick off by a minute. `/missing` has the new key `tombstonesLeft`; without it, a node counts as 1.0.

## Review

Read, and run on real nodes, by a tester who did not write it. The original case passes with 2.0. A sound cluster was not refused: a node of 2.0, and then one of 1.0, deleted runs that newer nodes had stored, while a holder was down, and all stayed 404.
Nor did a rolling upgrade from 1.0 under a racing load, with three kills, bring any 503 for missing runs. No run expired early across an upgrade from 2.0.
Not tried: more than 50 nodes, of which only the first 50 are asked for their version, and the tests without the fix. No existing test was made weaker.
The load that first showed it, an upgrade from 1.0, was run up to its second rebuild, without the final reading (6,918 attempts). No run was hidden. Six that were deleted while 1.0 nodes were members came back with the first rebuild, which exited 4 over name clashes, as before the fix.
