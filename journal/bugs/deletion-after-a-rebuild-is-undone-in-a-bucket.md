# deletion-after-a-rebuild-is-undone-in-a-bucket

Status: fixed. WRONG: an acknowledged deletion was undone.

## How it showed

A developer found it, when another fix shifted the seeds of `LostCallsTest.aCatalogThatIsBehindItsBucketTakesNoDeletionUntilItIsRebuilt`. That failed in up to 7 histories of 200.
A run was deleted just after a rebuild, and the catalog was restored once more. The next rebuild left the run, and the bucket had no note of its deletion.

## Cause

The test was right. For a few seconds after a rebuild, the other nodes still take the catalog to be behind its bucket, and put the note of a deletion under [`provisional/`](copied-catalog-empties-bucket.md).
A sweep finds that the catalog is level, and then settles those notes: one that the catalog does not know is a copy's, and is removed.
In each history that was traced, the restore came between those two steps. The sweep asked the restored catalog, which had lost the deletion, and removed its only note.

## Fix

A sweep removes such a note only if its ZooKeeper session is still the one in which it found the catalog level (`BucketNotes.settle`). Otherwise it stops.

## Test

`LostCallsTest.aSweepThatARestoreOvertakesKeepsTheNoteOfADeletion` holds the sweep between the two steps. Without the fix it fails on 27 of the seeds 0 to 29, among them the three that CI plays.
With the fix, it and the test that showed the bug, which is unchanged, pass on the seeds 0 to 499.

## Cost

No request, and no change of format. A coordinator of an earlier version still has the race.

## Review

Only read. The session is taken before the catalog is found level, and compared after each note was looked up, so a restore at any point between stops the sweep. Nothing was found, and no existing test was changed.
