# Between a restore and its rebuild, a deleted batch was shown, and a deletion did not last

## How it showed

In the comparison of [restore-binds-the-wrong-version](restore-binds-the-wrong-version.md). Both erred on the safe side.

1. A batch got a rejection and was deleted, and a restore lost both. Until the rebuild, a node on disks showed the batch with that rejection.
2. A restore lost a run. Its logs were uploaded anew into a batch that it had never been in, and that batch was deleted, with the run. The rebuild brought the lost run back.

## Cause

1. `ReplicatedStore.findLosses` looked for lost deletions first, when there was nothing for this one to hit, and put the rejections back afterwards.
2. A batch's deletion asked only whether a lost run names that batch. The deletion of the run itself was refused already.

## Fix

1. The rejections come first, as they do with a bucket. The batch then gets 503 until the rebuild.
2. `MissingRuns.requireAllRunsOf` also fails if one of the batch's runs stands in for a lost one.

## Test

`LostCallsTest.aRejectionThatIsPutBackIsNotShownIfItsBatchWasDeletedSince` and `aBatchIsNotDeletedWhileOneOfItsRunsStandsInForALostOne`.

## Cost

While runs are missing, a batch's deletion reads each of its runs once more; not measured.

## Review

Both cases were run on a real node, on its disk and with a bucket. The deleted batch got 503, and 404 after the rebuild. On the disk, deleting a stand-in's batch got 503, whether or not the lost run had had a batch; with a bucket the upload itself did.
Deletions after the rebuild outlived a loss of the catalog. Nothing was found.

The second case is now guarded twice: its test fails only if `MissingRuns.batchesOf` also leaves out the stand-in's batches. The first test was not tried without its fix.
