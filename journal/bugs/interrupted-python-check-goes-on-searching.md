# An interrupted Python check left the program searching

## How it showed

A tester of [that fix](pytest-passes-when-sigchld-is-ignored.md#review) found it, which had caused it.

## Cause

Only the shell around the program was killed.

## Fix

The program's own process is killed too.

## Test

`test_a_check_that_is_interrupted_ends_the_program`. It failed without the fix.

## Cost

None.

## Review

Read, and run with the real program: the first case, exceptions at six times from 2 ms to 2 s, and a `KeyboardInterrupt`. No process was left.
