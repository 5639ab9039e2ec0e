# An archive that looked whole overruled a later backup

## Who found it

An independent review of the fixes to restores.

## How it showed

All nodes were restored from snapshots of their volumes. `rebuild --backup` said "with every acknowledged call", though the backup had a later, pinned run.

## Cause

The backup was compared with the archive only once something else had raised a doubt.

## Fix

A backup whose last block the replayed rows don't account for is a doubt itself.

## Test

`RebuildTest.anArchiveThatLooksWholeDoesNotOverruleALaterBackup`.

## Cost

None.
