# A folder from a bucket was stored with a flipped bit

## Who found it

An independent test of 3.0 on real processes.

## How it showed

10 of 10 failing runs were stored changed, and passed `--strict`.

## Cause

The logs and their tar were read back unchecked, and only then given a checksum.

## Fix

The tar is written inside `ScratchFile.readAll` of its logs, and gets its checksum as it is written.

## Test

`ServiceQuirksTest.aLogThatTheDiskChangesBeforeItIsPackedGivesNoTar`.

## Cost

Each log is hashed once more, and the tar is copied once less.
