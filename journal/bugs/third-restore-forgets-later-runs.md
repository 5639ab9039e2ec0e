# A third restore left out the runs that followed the second

## Who found it

An independent review of the fixes.

## How it showed

After two restores, one from the older backup did not bring back a run that every disk had.

## Cause

With [the full margin](forced-rebuild-leaves-no-margin.md) it landed below that file's stamp, and only files with lower stamps counted as forgotten.

## Fix

So do those whose stamps the present history has not reached, since no live writer can have made them.

## Test

`RenamedDisksTest.theFilesOfAnAbandonedRestoreAreFoundThoughTheirStampsLieAhead`.

## Cost

One barrier for each page of files. By reading, the old files stay on the disks beside their new copies, since they are above the fence.
