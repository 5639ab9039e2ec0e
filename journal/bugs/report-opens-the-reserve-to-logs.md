# A report let a run's logs into a full disk's reserve

## Who found it

The project's CI.

## How it showed

`DurabilityTest.aNodeWhoseDiskHasReachedItsReservePassesUploadsOn` now and then found the run on the full node. That was [first put down to other tests](tests-starve-beside-others.md), until it failed with none of them beside it.

## Cause

Any file could use the reserve if its run's folder was there. Since [an earlier fix](reserve-refuses-reports-of-packed-runs.md), a report alone makes that folder. Repair then brought the logs, if it was quicker than the test.

## Fix

The folder no longer counts. The reserve is for new reports and checkpoints, and for mending a copy that is there.

## Test

`PackedRunsTest.aReportOpensTheReserveToNoLogs`, which rests on no race.

## Cost

Repair brings no missing report to a disk that is at its reserve. Nor can a node of 3.0 store one there.
