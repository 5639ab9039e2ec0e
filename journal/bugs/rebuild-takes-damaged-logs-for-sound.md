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

The bucket's part was run later, on one real node with 80 small runs. With 8 s for each download, no run was listed as lost. The rebuild went on after its client had left, and a second one beside it did no harm. Two of three disks that took 12 s for each read did none either.
Errors and time-outs of the bucket failed the rebuild and kept the node closed. Logs that it denied or cut short were listed as `lost`, and came back in the next rebuild once it was sound. An upload mended damaged ones.
Large runs were not tried. By reading, the command gives up after 30 minutes while the rebuild goes on, and a repeated one does not download the runs that are back.

One fault was found, and was open at the time of this review. If a restored catalog has a run whose logs are damaged, the rebuild drops its later checks and pin, names nothing and exits with 0. A batch whose gate had failed then passed. In a bucket that is new; on disks it also happened before this fix.
