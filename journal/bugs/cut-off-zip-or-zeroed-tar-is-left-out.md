# A zeroed archive, or one that was cut off in a header, was left out of its run

## Who found it

An independent test of the fixes.

## How it showed

Two leases passed `--strict`. So they did if the archived log began with 64 KiB of `meta`.

## Cause

Zeros passed for an empty tar, and the library takes a missing header for the end.

## Fix

An archive must have its end marker. One that is all zeros is none, and an entry that is named as a log counts unless its start shows otherwise.

## Test

`StrayLogsTest`.

## Cost

An empty tar, or a zip with a comment of over 1,000 bytes, rejects its run.
