# Ordinary output beside the logs slowed a check, or rejected the run

## Who found it

A review of [the fix that caused it](log-after-other-text-is-left-out.md). No release had it.

## How it showed

64 files of 4 MiB with a brace on each line took 26 s, and 512 repetitive gzipped ones made a sound run `malformed`.

## Cause

Each line with a brace got a JSON parser. The bytes searched were charged to the limit on unpacking.

## Fix

Only an object that starts with a log's key is parsed. Each file adds the 4 MiB that are searched to that limit, up to what gzip can make of its size.

## Test

`StrayLogsTest.manyProcessesMayHaveRepetitiveOutput`, which failed first. The time was measured only on the program.

## Cost

Those 64 files still take 6 s, where 3.0 takes 1 s. Hundreds of texts that are each packed over a thousandfold still reject their run.
