# A deletion's note destroyed an older version's repeat if the catalog was then lost too

LOST DATA.

## How it showed

In simulation, and on three real nodes, one of 54240ace. A run is deleted, a restore brings its record back, and the older version acknowledges it again within the tick of its last upload.
Nobody rebuilds. The last older node is upgraded or stopped, and then the catalog is lost. The rebuild deleted the run.

## Cause

The mark by which [such a repeat is spared](note-takes-older-versions-repeat.md) went with the catalog, and the new one sees no older version.

## Fix

A node that has the note of a lost deletion, and sees an older version or a changed mark, stores a doubt beside it (`Note.Kind.DELETION_DOUBTED`). A rebuild reads the doubts first.
A doubted deletion spares the run if its logs are stored, and the run is born anew. A later deletion is not doubted. The doubt stays as long as the deletion's note.
[If no such node runs in that time](unseen-older-versions-lose-a-run.md), the other disks have the mark.

## Test

`DeletionLimitsTest.alsoIfThatCatalogIsLostAfterTheUpgradeAndBeforeItsRebuild`, also in a bucket and with a second restore, and `alsoIfThatVersionHasOnlyBeenAMember`.
Once on the real nodes, the run was gone without the fix and stayed with it.

## Cost

A new kind of note. A deleted run whose logs were not cleaned up yet returns after such a history. A node that sees an older version reads its notes of deletions once for each connection to the catalog (not measured).

## Review

Read for a doubt that a sound cluster would store, or that would spare a run from a later deletion. None was found: a doubt needs the deleted record to be back in the catalog.
`DeletionLimitsTest` passed on eight other seeds. No new history was played.
