# A misnamed log is left out if it looks like a quotation

## Who found it

The author of [an earlier fix](quoted-log-line-rejects-run.md).

## How it showed

A log without an `init`, with words after each line, is ignored. So is one behind a banner in a `.md` file.

## Cause

A failed assertion or an example looks the same.

## Fix

[One rule](../other-files.md) took the place of all guessing at other files. Without a manifest, any file with a key of a log rejects the run, whatever its name and whatever stands around that key.

## Test

`OtherFilesTest`: `aFileThatMayHoldALogRejectsTheRunInEveryForm`, with `c.out` and `README.md`.

## Cost

A run whose notes or test output quote a log needs a manifest or `--ignore`.
