# A forgotten run beyond the present limits was deleted

## Who found it

A review of the source.

## How it showed

After a restore from a backup, a node with a lower `--max-events` only logged that a later run was not back. A retention time after `--accept ''` it deleted the run's only logs.

## Cause

`ForgottenRuns` left no record of the run, so its file was a stray like any other.

## Fix

`OversizedLogs` has a row for each such file, which keeps its folder from clean-up on disks and in a bucket. A node tries those files again when it starts, and when any node's limits change.

## Test

`RebuildCommandTest.aForgottenRunBeyondTheLimitsOutlastsTheRetentionAndComesBackWithHigherOnes`.

## Cost

Such a file stays until it is taken back, or removed by hand. It shows only in the log and in `set_aside`.
