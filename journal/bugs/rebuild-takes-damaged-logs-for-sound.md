# A rebuild took damaged logs for sound

## How it showed

A tester of [an earlier fix](rebuild-skips-unreadable-logs.md) found it. The only copy of a run's logs was overwritten with as many other bytes, and the catalog was lost. The rebuild added the run and named nothing. Its verdicts were true, and its logs got 503.

## Cause

The rebuild went by the file's size.

## Fix

A node reads a run's files through before it puts the run back (`DiskRebuildSource.secure`). It fetches another copy of one that differs, and if there is none the run is listed as `lost`.

In a bucket it went by listings. It now downloads and hashes the logs (`BucketReader.hasSound`), up to three times if the bytes are wrong.

## Test

`IncompleteRebuildTest.logsThatWereOverwrittenWithAsManyBytesDoNotPassForSound` and `norDoTheyInABucket`.

## Cost

A rebuild reads and syncs one to three copies of each run that the catalog lacks, and again for every ten checks beyond the first ten (not measured). A healthy cluster's reads nothing more.
With a bucket one node downloads all those logs, eight at a time, while the cluster is closed. So its rebuild takes as long as that download (not measured).

## Review

The first case passes on real nodes, and the test fails without the fix. On three nodes, each in turn had the only sound copy of a run, and the rebuild brought all of them back. A run with three damaged copies was listed as `lost`, and an upload mended it. One whose reports were all damaged kept its verdict. Nothing was found. The cost was not measured.
