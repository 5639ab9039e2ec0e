# The rejections of a batch that an older version has deleted reappear in the next of its name

Status: open. WRONG: a sound batch does not pass. Nothing is lost.

## How it showed

By reading, and then in simulation, on disks and in a bucket. A newer node rejects an upload, and an older one deletes the batch. A run begins a new batch of that name, and a node restarts. The new batch has the old rejection.

## Cause

An older version records nothing of what it has cleared. So `StoredNotes.restoreRejections` takes the rejection's note for one that a restore has lost.

## Fix

None has been tried. Left to try: hold the batch's start, which the note has, against that of the present batch, if the note is from a time of mixed versions.

## Test

`OpenDeletionBugsTest.theRejectionsOfABatchThatAnOlderVersionHasDeletedStayOutOfTheNext` is expected to fail.
It makes the catalog call that 54240ace makes, and runs no such node. With this version's deletion, it passes.

## Cost

None yet.
