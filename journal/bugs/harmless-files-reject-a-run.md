# Harmless files rejected a sound run

## Who found it

An independent test of the fixes.

## How it showed

A zip that was written to a pipe, settings that begin with `init`, and a tar of `metrics.jsonl` each gave exit code 2.

## Cause

The first fix of [log-named-json-is-left-out](log-named-json-is-left-out.md) judged a line by its first key, and an archive's entries by name.

## Fix

A line is judged whole, entries by their content, and such zips are read.

## Test

`StrayLogsTest.otherFilesAndCopiesAreIgnored`, for the settings and the tar. The zip was tried only on the program.

## Cost

None.
