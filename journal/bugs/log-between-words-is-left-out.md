# A misnamed log is left out if it looks like a quotation

## Who found it

The author of [an earlier fix](quoted-log-line-rejects-run.md).

## How it showed

A log without an `init`, with words after each line, is ignored. So is one behind a banner in a `.md` file.

## Cause

A failed assertion or an example looks the same.

## Fix

Open. Counting such lines would reject the files `test.txt` and `README.md` that `StrayLogsTest` must accept. A `manifest.json` rejects such a run.

## Test

`open-bugs/log-between-words-is-left-out`, which is expected to fail.

## Cost

None.
