# abandoned-upload-outlives-its-deletion

## How it showed

An upload was given up, and its name deleted. After the catalog was lost, the rebuild made a run of its files.

## Cause

Clean-up set the files aside, since a name that had no run gets a mark and no tombstone. The mark was lost with the catalog.

## Fix

**In part.** Clean-up removes files without a manifest if their name has either. They can still come back if the catalog is lost before that: within a scan, or within
ten minutes if they were set aside before the deletion.

## Test

`IncompleteRebuildTest.anAbandonedUploadWhoseNameIsDeletedLeavesNothingForARebuildToAdopt`.

## Cost

None.
