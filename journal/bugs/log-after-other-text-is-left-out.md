# A misnamed log that began with other text was left out

## Who found it

A review of the earlier fixes.

## How it showed

A run with `b.out`, whose log lines followed a JVM's banner, was read without that process and with no warning.

## Cause

`FileContent` judged a file by its first JSON value.

## Fix

`EmbeddedLines` looks for a log's lines in the first 4 MiB of any other text, also behind a prefix. Text may [quote the run's logs](quoted-log-line-rejects-run.md). A core dump is not searched.

## Test

`StrayLogsTest`: seven of its new files failed first.

## Cost

Up to 4 MiB of each other file are read, where it was 64 KiB. A log that starts later than that, or beyond the part of a bucket's object that is fetched to judge it, is still not seen.
