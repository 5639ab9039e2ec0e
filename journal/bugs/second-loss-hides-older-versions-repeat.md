# A deletion's note destroys an older version's repeat if the catalog is then lost too

Status: open. LOST DATA.

## How it showed

In simulation, on disks. A run is deleted, a restore brings its record back, and an older version acknowledges it again within the tick of its last upload.
Nobody rebuilds. The last older node is upgraded or stopped, and then the catalog is lost. The rebuild deletes the run.

## Cause

The mark by which [such a repeat is spared](note-takes-older-versions-repeat.md) goes with the catalog, and the new one sees no older version.

## Fix

The repeat's manifest is byte for byte one that the older version may have written before the deletion. So no rule that reads only the disks can spare it and still keep a deleted run from returning with a stale disk.
Not tried: to keep the mark on the disks too.

## Test

`DeletionLimitsTest.alsoIfThatCatalogIsLostAfterTheUpgradeAndBeforeItsRebuild` is expected to fail.

## Cost

None yet.
