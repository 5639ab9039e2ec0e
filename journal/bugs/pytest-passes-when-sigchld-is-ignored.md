# Every marked test passed once `SIGCHLD` was ignored

## How it showed

A tester of [that fix](pytest-check-goes-through-the-tests-mock.md#review) found it, with the real plug-in.

## Cause

Python then reports exit code 0 for every child.

## Fix

A shell writes the program's exit code to a file, and without that file the check is an error. So no stub can pass a test either.

## Test

`test_verdicts_stay_right_when_the_system_under_test_changes_how_children_run`. It failed without the fix.

## Cost

The package needs `/bin/sh`, as the launcher needs a shell.

## Review

A tester who had not written it reran the first case with the real plug-in, and the test now fails as it should. But an interrupted check now kills only the shell, and the program goes on searching. The version before it left nothing running. That was reported.
