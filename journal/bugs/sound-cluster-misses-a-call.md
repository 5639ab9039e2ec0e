# A sound cluster took what an old disk knew for a lost call

## How it showed

In simulation, in the review of [restored-catalog-is-read-until-rebuilt](restored-catalog-is-read-until-rebuilt.md). Each time, the lists of runs and batches got 503 until a rebuild, and with two nodes unheard everything did.

1. While a disk was away, one of its runs left a hundred batches, as a baseline does that is uploaded for each build.
2. An upload kept a batch in being while that was being deleted. More than `--retention` later, a disk still had the deletion's note.
3. A rebuild had given a run or a check up. One `--retention` later, the next election found it missing again.

## Cause

1. A record recalls a hundred batches that it has left, so the disk's batch looked like one whose joining was lost.
2. The note names the batch's start, and only a tombstone said that this catalog had made the deletion. A note can outlast that.
3. What is given up expired by the restored clock, which is behind the manifest's, and also if its run was pinned.

## Fix

1. A manifest is not noted if it is older than a record that can recall no more batches. It is still set aside, so a rebuild puts the run into that batch again.
2. A batch's note whose time is up is not held against the catalog.
3. An entry is dated no earlier than its manifest, and what was given up of a run stays while that run does.

## Test

In `LostCallsTest`: `norDoesOneThatHasMissedMoreBatchesThanARunRecalls`, `norDoesTheNoteOfADeletionThatAnUploadHasOvertakenLongAgo` and `aRunThatARebuildHasGivenUpIsNotMissedAgainLater`.

## Cost

Two more reads for a manifest that seems to know more than the catalog; not measured.

## Review

Read for a real loss that the three exceptions would hide, and for a lasting 503 from entries that now stay. Those are given up, and refuse no call. Nothing was found to mend.
`LostCallsTest` passed on eight other seeds. No new history was played.
