# A restored decision to delete a batch destroyed runs that it had spared

## How it showed

A tester of [an earlier fix](half-deleted-batch-outlives-its-catalog.md) found it, on a real node. The `keeper` folder was copied while a batch was being deleted. Two runs were then uploaded again, and the deletion spared them.
Seconds after that copy was restored both were gone, with their files, and the batch's gate passed.

## Cause

The restored catalog had the decision, and not the marks of the later uploads. The deletion was taken up again, and named the lost calls as a client's new deletion rightly does.

## Fix

A call that the catalog has lost is later than any decision that it had. So while a deletion of an earlier era is under way, a run with such a call gets its upload's mark back (`MarkTable.recallUpload`), and the deletion yields to that as ever.
That happens when the deletion asks the run's manifests, which it now does for shared runs too, and before a node or a rebuild gives the record the call back, after which nothing would show it.
A rebuild's first steps also drop a decision whose end has a note.

## Test

`WholeBatchDeletionTest.aRestoredDecisionSparesTheRunsWhoseLaterUploadsAreLost`, and in `HalfDeletedBatchTest` `aRestoredDecisionYieldsToAnUploadThatHasComeBack` and `theRebuildDropsARestoredDecisionThatHasEnded`.

## Cost

Three more reads for each shared run that leaves a batch (not measured). After an election those runs' replicas are asked too. If calls were lost in an earlier restore that no rebuild has mended, a deletion that meets an election keeps those runs and answers 503.

## Review

Run on one real node, with disks. The first case passes. So does one in which the deletion ends and the night is sent again before the restore: a run with the same logs, one with other logs, and one that another batch had kept. No fault was found.
A bucket and several nodes were not tried, and the tests were not run without the fix.
