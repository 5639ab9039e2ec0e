# rebuild-undoes-edit-after-restore

## How it showed

A restore lost two versions of a suite. The next edit took the first one's name, and the rebuild put the second above it, so the bare name meant an older text. It exited with 0.

## Cause

A version's number came from the catalog alone.

## Fix

Before a suite is stored, edited or deleted, the stored copies' texts go back into the catalog. No text is ever removed, so that needs no rebuild.

## Test

`RecoveryTest.anEditAfterARestoreTakesNoLostVersionsNameAndStaysTheNewest`, `SharedRecordsAfterLossTest.anyNodeCanRecallTheVersionsThatARestoreHasLost`.

## Cost

The first such call in a node's session reads the bucket's copy, or asks each member `/peer/recall-suites`; in a large cluster, only the coordinators. A silent one may cost 2 s. Not measured.
Left, by reading: a version whose copies are all out of reach then, or that the bucket's `shared-records` did not have yet.
