# A shell's unmatched pattern rejected its batch for good

## Who found it

An independent test of [the fixes for patterns](retried-shard-leaves-folder-rejected.md).

## How it showed

After `submit out/arm-*` had matched nothing, a retry with all its runs still exited with 2, also with `--runs`.

## Cause

Only a bare `*` was known for a pattern. Any other was taken for a run with an illegal name, whose rejection nothing mends.

## Fix

Any missing path with a wildcard is a pattern, which a declared size mends. Another shard of its folder does not.

## Test

`LackingRunsTest.aShellsUnmatchedPatternIsMendedByASizeButNotByAnotherShard`.

## Cost

A retry must give `--runs`, since the shell does not say which pattern found its runs.
