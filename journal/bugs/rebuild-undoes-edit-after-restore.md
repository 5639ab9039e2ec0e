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
Once any loss is known, an edit gets 503 until enough disks have been compared (`LostCallsTest.onceALossIsKnownNothingIsShownUntilEnoughDisksHaveBeenCompared`).
If none is, and all copies of the version are down, [nobody can know](loss-is-unknown-until-a-disk-shows-it.md). A catalog that is behind its bucket reads each edit's own object, and not only `shared-records`.

## Review

With this fix taken out, the case in `RecoveryTest` still passed, since a starting node now puts the versions back too. It failed once that was taken out as well.
`LostVersionsTest` replaces the catalog under running nodes, and fails without this fix alone.
