# An upload of 2 MB took hours to validate

## How it showed

A seekable tar held 8 GB of empty gzip members and 15 hard links to them. One for each core stopped all uploads.

## Cause

The limit on bytes applied to the upload and to the final text, and not to the layer between.

## Fix

`TarArchive` counts headers, padding and compressed logs, links included, against `Limits.packingBytes` before any log is read: 128 MiB, or 16 times the file within `--max-log-bytes`.
`LogInput` refuses 16 MiB of compressed data without text. So the work is bounded by the bytes that were sent. Validation [ends with its client](validation-outlasts-its-client.md).

## Test

`PaddedRunTest`.

## Cost

Such runs are `too_large`, also for `check`; `--max-log-bytes` raises the bounds. Stored runs stay readable. By the rate of the reproduction, a hostile upload can still take 8 s, or a second for each megabyte that it has.

## Review

By reading: a node reads stored runs with `TraceLoader.ADMITTED`, under which the new bounds can't be reached.

A real node was sent 20 MB of skippable zstd frames, 26 MB of empty ones, a gzip name of 30 MB, 1 GB of blank lines and 60,000 ignored files. Each was answered within 2 s.
