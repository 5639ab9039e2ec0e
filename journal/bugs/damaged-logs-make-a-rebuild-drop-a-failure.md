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

## Review

Run with four real nodes on disks, and three with a bucket. The first case, in a bucket, no longer shows the bug, and the test fails without the fix.

While one node was down, runs were unpinned, tagged anew, asked another suite, deleted and stored anew, and a batch was deleted. Rebuilds of that sound cluster, 11 in all and 8 of them under uploads, pins and deletions, exited with 0 and changed none of those runs.
Then the catalog was restored from before those changes, and the logs of some runs were damaged everywhere. The rebuild exited with 4 and named just the damaged ones that had not been deleted. Their pins, tags and verdicts were as before the restore, and nothing that was deleted came back.
A second rebuild does not name again a run that the first has completed.

By reading, the fix does not apply to a manifest of an older version, or to one with a suite whose name now has another text.
