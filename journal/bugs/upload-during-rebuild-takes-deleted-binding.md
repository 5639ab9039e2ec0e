# An upload during a rebuild was asked a deleted batch's version

Status: fixed. WRONG: a false pass.

## How it showed

A tester of the promises found it under load, and then on one real node. A suite was mended and a night deleted, and a rejection began a later batch of its name. After a restore to before that, an upload was repeated while the rebuild ran.
It was asked the deleted batch's version.

## Cause

The 503 ends once the rebuild has recalled the deletion. If the batch is not empty then, its bindings stayed in force until the rebuild's last step.

## Fix

Before it recalls the deletion of a batch that the catalog still has, the rebuild writes that batch's start anew. From then on the bindings that the deletion names are left over: `SuiteBindingTable.current` passes over them,
and an upload binds the name in their place, to the version of a [receipt](later-batch-loses-an-unasked-binding.md) if one is back. A batch that never gets another start has outlived its deletion, and keeps them in the end.

## Test

`LaterBindingTest.anUploadDuringARebuildDoesNotGetTheDeletedBatchsVersion`, which fails without the fix, and `butABatchWhoseDeletionWasOvertakenKeepsItsBinding`.

## Cost

Each look at a binding reads its batch's znode too. Not timed. Such an upload may bind the last edit before the rebuild has brought back a binding that none of the later batch's runs shows.

## Review

Read, and the first case was run again: it passes. No other race with a rebuild was tried, nor an older node during one, nor the test without the fix.
