# An old snapshot on one disk overruled a fresh backup

## Who found it

An independent test of restores.

## How it showed

Five disks of six were lost, and the sixth had an old snapshot. `rebuild --backup` exited 0 from that snapshot, and a pinned run that the backup had got 404.

## Cause

Any remnant of the archive ruled the backup out. Nothing compared the two.

## Fix

A rebuild that may lack calls goes on from the furthest of the archive, the keepers' rows and the backup.

## Test

`RebuildTest.anOlderArchiveDoesNotOverruleTheBackup`.

## Cost

Where the backup wins, its runs are checked again, though the older archive had some verdicts.
