# A misnamed log that starts late in other text is left out

## Who found it

The author of [the fix for earlier ones](log-after-other-text-is-left-out.md).

## How it showed

`b.out` has 5 MiB of text, and then the only log of `b`, which no message names. The run passes without it.

## Cause

Only the start of a file that is not named as a log is searched.

## Fix

Every other file is read to its end, also from a bucket, where only the first megabyte was. `Envelope` replaces the case for Docker: it looks into any string or inner object of a line, and passes over keys that no log has. Such a line counts if it sets a variable of the run. A file that OpenSSL, age or OpenPGP has encrypted is an archive that can't be looked through.

## Test

`StrayLogsTest`, where eleven files from `b.late` to `b.gpg` failed first, and `S3BucketTest.aLogThatStartsLateInAnotherFileIsFound`.

## Cost

Large output beside a run takes the time to read it, and from a bucket the transfer. A file may now unpack to 1,032 times its size, where it was 100, so that gzipped output always fits. Text that zstd or xz packs better still rejects its run from a gigabyte on. An encrypted file rejects its run.
