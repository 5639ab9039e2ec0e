# A rebuild dropped the verdict and the pin of a run whose logs were damaged

## How it showed

A tester of [an earlier fix](rebuild-takes-damaged-logs-for-sound.md) found it, on the real programs. A restored catalog had the run, but not a later `held` and a pin, and all copies of its logs were damaged. The rebuild gave back neither and exited with 0, and the batch then passed. For logs of the right size, that fix had caused it.

## Cause

A manifest counted only beside sound logs, and a run was listed as lost only in batches that lacked it.

## Fix

Once every node has given back what it could, a run that the catalog has gets the rest of its manifest without the logs. The rebuild names it, and exits with 4.

## Test

`IncompleteRebuildTest.aRunThatTheCatalogHasGetsBackWhatItLacksThoughItsLogsAreLost`, on disks and in a bucket. That fails without the fix. The tester's case no longer shows the bug.

## Cost

A rebuild holds each manifest against the catalog once more; not measured.
