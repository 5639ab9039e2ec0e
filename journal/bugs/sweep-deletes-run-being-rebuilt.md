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
