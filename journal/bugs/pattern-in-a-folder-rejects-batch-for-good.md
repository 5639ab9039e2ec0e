# An unmatched `out/*/logs` rejected its batch for good

## Who found it

An independent test of clients.

## How it showed

A retry that sent all runs, with `--runs`, still exited with 2. So did one after `out/!(tmp)`.

## Cause

Only the path's last part was searched for a wildcard, and only for three kinds.

## Fix

Every part of the path that is missing is searched, for the shell's extended patterns too.

## Test

`LackingRunsTest.aShellsUnmatchedPatternIsMendedByASizeButNotByAnotherShard`.

## Cost

None. `submit` still expands only a bare `*` itself.
