# A second cluster hid the archive that was put back

## Who found it

An independent test of restores.

## How it showed

A client wrote to blank nodes, and then their `archive` and `store` were replaced by the first cluster's copies. The rebuild said that no archive was left, and `--force` went on from an empty catalog.

## Cause

A rebuild looked for the first cluster only if the second still had an archive.

## Fix

It looks without one too, unless it is given the second's backup. The keepers' rows tell the second's age.

## Test

`RebuildTest.archivesThatReplaceThoseOfASecondClusterBringTheFirstBack`.

## Cost

A rebuild with no archive copies a keeper's rows once more.
