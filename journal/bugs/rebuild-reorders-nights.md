# A rebuild put the nights in another order

WRONG. Found by CI.

## How it showed
`IssuesTest.aMuteAndAMergeSurviveTheCatalogAndTheNodeThatTookThem` failed once: after a rebuild the issues were never again as before.
In another order, tonight's new failure passes for one that an earlier night had, so `--fail-on-new` can exit 0.

## Cause
The time at which a batch began left the catalog only with the whole of the shared records, which one node copies in the background. A batch that no surviving copy knew
got the time at which the rebuild happened to reach it. Mutes and suite edits used to copy all records, and hid this until they came to copy only their own change.

## Fix
A run's manifest has `batchStarts`, and is stored before the upload is acknowledged. A rebuild sets a batch's start before it adds the run. The copy of a rejection has its batch's start too.

## Test
`SharedRecordsAfterLossTest.andTheOrderOfTheNights`, which fails in its first history without the fix, on disks and in a bucket.
Under load `IssuesTest` failed 3 times in 13 before the fix, and each time the surviving disks had the nights in another order. After it, it passed 30 times in 30.

## Cost
One more read of the catalog for each manifest (not measured), and one more field in it, which earlier versions ignore and drop.

## Review

On three real nodes, a batch was deleted and begun again, and the catalog restored to before that. If one of its runs was in another batch too, the rebuild gave the later batch the deleted one's start,
and so another place among the nights, and checked its next upload against the deleted one's version of the suite. A stale manifest did the same to the start.
Now a deleted batch's start yields to any other, and its bindings to the versions that the later batch's runs were asked: `CallsAfterLossTest.norDoesADeletedBatchThatARestoreHasBroughtBack` and `norTheStaleManifestOfARunThatHasLeftIt`.

A second review, in simulation: all runs of a batch were deleted one by one, the empty batch was swept away, another began under its name, and the catalog was restored to before that.
The rebuild gave the later batch the earlier one's place. Now the sweep records that start as deleted, and stores a note if the batch is younger than `--retention`, as expiries have none:
`SharedRecordsAfterLossTest.aBatchThatHasLostItsLastRunDoesNotDateTheNextOfItsName`.
