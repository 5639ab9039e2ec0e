# After a restore, a run can be lost through nodes of an older version that nobody has seen

Status: open; no fix is possible that keeps a sound cluster's deletions. LOST DATA.

## How it showed

By reading. They are what is left of two bugs, and the tests play what the upgraded nodes see of them.

1. [A restore loses a deletion](second-loss-hides-older-versions-repeat.md), and an older version acknowledges the run again in the same tick. The catalog is lost before any upgraded node with the deletion's note has run. The rebuild deletes the run.
2. [A restore loses a pin](older-holders-obey-a-tombstone.md) that only absent nodes of an older version know of. No record of the restored catalog names them, or they stay away for longer than `--retention`.
   The run expires or goes with its batch, and they return without the upgrade and destroy their copies.

## Cause

1. 54240ace writes nothing for such a repeat. So the disks with the note and the run are the same as if there had been none, and then the deletion must hold.
   That another disk has once seen an older version would not tell either: that is so in every upgraded cluster.
2. The catalog and the running nodes are the same as in a sound cluster whose older nodes have a stale copy or are gone for good. Such a node goes by the tombstone's nonce alone, and tells nothing of its manifests.
   Without the nonce it would keep every deleted run, and a rebuild would bring those back.

## Fix

None. After a restore, upgrade every node before it starts, and rebuild at once.

## Test

`DeletionLimitsTest.alsoIfNoNewerNodeHasSeenThat` and `alsoIfNothingNamesThoseNodes`, both expected to fail.

## Cost

None.
