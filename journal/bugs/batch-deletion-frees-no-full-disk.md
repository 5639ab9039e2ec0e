# Deleting a batch freed nothing on a full disk

## How it showed

A tester of [an earlier fix](half-deleted-batch-outlives-its-catalog.md) found it, which had caused it. With a `store` folder that was full to the last byte each deletion got 503, the batch was hidden, and no run went.

## Cause

No run goes before the deletion's first note is stored, and that found no room.

## Fix

A node holds back 1 MiB in `store/spare-room`, gives it up when such a note can't be written, and takes it again with a later note once four times as much is free (`NoteFolder`).
If another program takes that room at once, or the disk was that full when the node was upgraded, single runs have to be deleted first.

## Test

`NoteFolderTest`.

## Cost

1 MiB on each disk, and one look at that file for each note.

## Review

Run on one real node and on three, with every `store` folder full to the last byte. The deletion gets 200 and frees its room. The test was not run without the fix.
One gap was seen: the spare room is taken again only with a note or at a start. After a first such deletion the disks had room for 20 s, got no note, and filled again. The next deletion got 503 and freed nothing, until room was made by hand. Nothing was lost.
