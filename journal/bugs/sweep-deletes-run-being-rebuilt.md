# sweep-deletes-run-being-rebuilt

## How it showed

A sweep whose read outlasted a rebuild and a pin deleted the logs of that run.

## Cause

A manifest that was listed and not found was dropped in silence.

## Fix

`manifestsOf` then lists again, and fails after four tries. The collector keeps the files of what the catalog has after that read, and all files if its two listings differ.

## Test

`WrongBucketTest.aSweepWhoseReadOutlastsARebuildAndAPinDeletesNothing`.

## Cost

Garbage may wait for the next sweep.

## Review

In simulation, each of the first 90 requests on a run's objects after a restore was held for 40 s in turn, while the catalog was rebuilt, the run pinned and tagged, and the catalog lost and rebuilt again.
Nothing broke: the run kept its logs, report, pin and tag, and had a manifest at every request. `WrongBucketTest.whicheverRequestOfTheCleanUpIsHeldUpTheRunKeepsItsLogsAndAManifest` keeps the first 40.
