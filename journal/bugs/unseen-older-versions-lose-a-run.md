# After a restore, a run can be lost through nodes of an older version that nobody has seen

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): no older node runs beside a new one. This file is about 2.1.
Its state then: open; the first case is fixed in part, and an attempt at the second has failed. LOST DATA.

## How it showed

By reading. They are what is left of two bugs, and the tests play what the upgraded nodes see of them.

1. [A restore loses a deletion](second-loss-hides-older-versions-repeat.md), and an older version acknowledges the run again in the same tick. The catalog is lost before any upgraded node with the deletion's note has run. The rebuild deletes the run.
2. [A restore loses a pin](older-holders-obey-a-tombstone.md) that only absent nodes of an older version know of. No record of the restored catalog names them, or they stay away for longer than `--retention`.
   The run expires or goes with its batch, and they return without the upgrade and destroy their copies.

## Cause

1. For such a repeat 54240ace changes no record, and stores a manifest without tokens, which the deletion has seen. Only [the catalog's mark](note-takes-older-versions-repeat.md) said that an older version had been about, and it went with the catalog.
2. The catalog and the running nodes are the same as in a sound cluster whose older nodes have a stale copy or are gone for good. Such a node goes by the tombstone's nonce alone, and tells nothing of its manifests.

## Fix

For the first case, the mark now outlasts the catalog. Each disk has it in its copy of the roster, and gives it to a new catalog before a rebuild reads any note. If the disks differ, or an older version had one to the end, the mark is a new one.
So it is if the last heartbeat of a bucket's lost owner is an older version's. A deletion with another mark spares the copies without tokens, as it did already if such a node took part in the rebuild.

That leaves the second case, and two forms of the first: the nodes with the note were themselves downgraded for that time, or upgraded nodes have rewritten every copy with the tokens of the restored record.
After a restore, upgrade every node before it starts, and rebuild at once.

## Test

`DeletionLimitsTest.alsoIfOnlyTheDisksOfThatVersionKnowOfItWhenTheyAreUpgraded` and `alsoIfOnlyItsHeartbeatInTheBucketTellsOfIt` failed without the fix. They were not played on real nodes.
`alsoIfNoNewerNodeHasSeenThat` and `alsoIfNothingNamesThoseNodes` are expected to fail.

## Cost

If the catalog is lost during an upgrade, or while a disk has been away since then, the rebuild brings back a deleted run that an older version had stored, if a copy was not cleaned up yet.
So it does for a run that was deleted before the upgrade ended, and still has such a copy. New fields in `store/roster` and in a heartbeat, and one more read whenever a node compares its roster.

## Review

Somebody else tried to refute the earlier argument that no fix is possible.

- It did not hold for the first case. A disk can tell more than that it has once seen an older version: it can tell whether that was after the deletion. Hence the fix.
  The test that still fails has no sign of an older version on any disk, so its history is also that of a deletion which must hold.
- For the second, tombstones of an expiry or a batch's deletion were built without the nonce, which upgraded nodes then took from the part that older ones don't read.
  It was tried on three real nodes of 54240ace, two of them upgraded, with no restore at all. The third was stopped, a batch was deleted, and it was started again. It set the run aside, as it would a pinned one.
  Another batch was deleted, and a rebuild then brought both runs back, where otherwise it brings back none. The older node imports by itself, and nothing but the nonce stops it.
  That undoes a sound cluster's deletions in an ordinary upgrade, so it was not kept. Withholding the nonce only while no older node is a member was not built: the first of those runs was deleted at such a time.

The fix was then played on real nodes by somebody who did not write it, with 54240ace, on five disks and with a bucket. In both the run was lost without the fix, and kept with it.
A deletion held with a bucket whose last owner was upgraded, and on disks 9 s and 74 s after a rolling upgrade. The cost is real: with two disks away since the upgrade and no repeat, the deleted run returned, which it did not before.
