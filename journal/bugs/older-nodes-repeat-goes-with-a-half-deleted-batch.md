# A rebuild deleted a run that an older node had acknowledged again during its batch's deletion

LOST DATA.

## How it showed

The author of [an earlier fix](half-deleted-batch-of-2.0-runs-passes.md), which had caused it, noted the risk, and a developer then showed it in simulation. With a bucket, a node of an older version joined while a batch was being deleted,
acknowledged one of its runs again, and left. The catalog was lost, and the rebuild deleted the run. So it did on disks too, if the catalog was restored from a copy that was older than that visit.

## Cause

Such a repeat may change nothing that is stored. Only the catalog's mark told of the older node. A bucket has no copy of that, and a restore sets back the disks' copies too.

## Fix

A node that sees an older version stores a note of doubt beside each deletion of a batch that began before and has not ended (`BatchDeletionNotes.doubtsAbout`). It finds those by the catalog's decisions, and after a restore by their notes.
A rebuild then keeps the runs, and the batch gets the rejection `unfinished-deletion`.

The note follows the sight of the node, and no older node waits for it. If the catalog goes in that moment, or no upgraded node runs meanwhile, it is [a node that nobody has seen](unseen-older-versions-lose-a-run.md).
A deletion that went on with its own catalog still took a run that an older node acknowledged meanwhile. This file first said that such a call overlaps the deletion, and counts as the earlier.
It can't, if it was sent after the batch was seen to be gone. That was [lost data too](older-nodes-repeat-is-deleted-with-its-batch.md).

## Test

`HalfDeletedBatchTest.soItDoesIfThatNodeHasComeAndGoneDuringTheDeletion`, and the bucket's case of `whatAnOlderNodeMayHaveStoredAgainStaysAndTheBatchDoesNotPass`, which had been left out. Both failed without the fix.
`butOneThatHadLeftBeforeItBeganHasNoSay` shows that other deletions still hold. It was not played on real nodes.

## Cost

With a bucket, as on disks before, [half a batch is shown](half-deleted-batch-of-an-upgrade-is-shown.md) if its deletion began within a minute after the last older node had left, and the catalog is lost before it ends.
One more note for such a deletion, of a kind that earlier versions keep and ignore. While an older node is about, each node lists the decisions every 15 s, and reads the notes of batches once for each connection.

## Review

Read, and run on real nodes by a tester who did not write it, once each. A slow bucket held up the deletion of 61 runs of 2.0, while a real 2.0 node joined, acknowledged one again, and left.
After a lost catalog, and after a restored one, the run stayed and the batch had `unfinished-deletion`. Before the fix (2728ba34), the lost catalog's rebuild deleted it. Disks and a 1.0 visitor were not tried so. No existing test was made weaker.

**A deletion that keeps its catalog still loses such a run, with no fault.** A client saw the batch leave the list and its first run go, and only then sent the last again, through an older node. It got 200, and the run was deleted:
twice with 2.0, once with 1.0. So that call can't count as the earlier. Through an upgraded node it gets 503.
