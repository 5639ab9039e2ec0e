# `--html night/*` destroyed the first run

## Who found it

An independent test of the command line.

## How it showed

A tar with no suffix was replaced by the page. If Java could not start, the launcher emptied any file.

## Cause

The program guarded two suffixes, and the launcher nothing.

## Fix

Both replace only a file that is empty, or begins as XML or HTML.

## Test

`ResultPathsTest`; `scripts/test-launcher`.

## Cost

A file of other content at that path is refused.
