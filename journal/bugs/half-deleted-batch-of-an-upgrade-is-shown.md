# Half a batch is shown if its deletion was cut off during an upgrade

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): no older node runs beside a new one. This file is about 2.1.
Its state then: open. An attempt has failed, and no rebuild can tell whether to delete the runs. It loses nothing, and the batch does not pass.

## How it showed

It is what remains of [a false pass](half-deleted-batch-of-2.0-runs-passes.md), and showed when that case was run again. A batch is being deleted while a node of an older version is a member, or was in the last minute or so, and the catalog is lost.
After the rebuild the batch has the runs that had not gone yet, and a rejection that says to delete it again.

## Cause

An older node leaves no token when it acknowledges a run again, so the rebuild can't tell whether a client has sent the night anew.

## Fix

None can be complete. Take two histories in which the deletion begins beside an older node, the upgraded nodes are killed, and the catalog is lost. In the second, a client has also sent a run again through the older node, and got 200.
The first needs the run gone, and the second needs it kept. Both leave no catalog and the same bytes on every disk: 1.0 stores nothing for a repeat, and 2.0 the same manifest, unless the clock has ticked since the run's last upload.
On three real nodes of each version, such a repeat changed no file in any `store` folder. So the runs are kept, and the batch does not pass.

To keep the runs and answer 503 for the batch, as the review proposes, was built. `BatchDeletionTable.requireNone` also failed while the batch had the rejection `unfinished-deletion`, and the list of batches and the history of issues left such a batch out.
It was run on three real nodes: 2.0 stored 120 runs, two nodes were upgraded, all were killed during the deletion, the catalog was lost, and all three started upgraded.
After the rebuild the half was hidden. But then the client sent the whole night anew, and all 120 runs were acknowledged. The batch and its summary stayed 503, also after another rebuild, and the list of batches was empty.
Unlike a deletion's 503, this one does not end by itself, and the cure that it named deleted all 120 runs. Without the change the same steps show all 120, with the one that fails, and the rejection.
To hide an acknowledged night's failure is worse than to show a half that says what it is and can't pass, so it was taken out. No form was built that ends the 503 once the night is whole again.

Two narrower cases could be told apart in principle, and nothing was built for them, since a mistake would destroy an acknowledged run:

- A repeat through 2.0 in a later tick changes the manifest. That it is unchanged shows nothing after a restore, which sets the clock back, or while a replica is away.
- In the minute after the last older node has left, no such node is a member. But 2.0 can leave the list of members while its process still runs, and that minute is also what tells a restored catalog of it.

## Test

`OpenBugsTest.aBatchWhoseDeletionWasCutOffBesideAnOlderNodeIsGone`, which is expected to fail. `TwinHistoriesTest.aRepeatDuringADeletionLooksLikeNone` plays both histories, with the older version's writes imitated, and compares the disks.

## Cost

None.

## Review

A tester who did not write the proof read it, and ran its test. No difference between the two histories was found. But that shows only that a rebuild can't choose between keeping and deleting the runs.
It does not rule out an answer that suits both: to keep the runs, and answer 503 for the batch until it is deleted again, as during any deletion. And to refuse a batch's deletion beside an older node would prevent both histories, though not one in which such a node joins later. Neither was built then; the first has been since, as told above.
On real nodes the second history [lost the run](older-nodes-repeat-is-deleted-with-its-batch.md) if the catalog was not lost. Since that was fixed, the decision moves the clock, so the two histories are alike only with 1.0.
