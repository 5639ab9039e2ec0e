# Another shard's runs mended a bucket's pattern that had matched nothing

## Who found it

An independent review of the fixes to batches.

## How it showed

`s3://logs/nightly/arm-*` matched nothing. After `s3://logs/nightly/x86-*` the gate passed without the dead shard.

## Cause

The rejection went by the pattern's folder, and any run from there mended it.

## Fix

It goes by the pattern, and a run's origin tells which pattern has found it. Only a bare `*` stands for the whole folder.

## Test

`ObjectStoreTest.aPatternWithoutRunsIsNotMendedByAnotherInItsFolder`. Without the fix the gate exits with 0.

## Cost

A retry that names its runs otherwise must declare the batch's size.
