# Every marked test crashed under gevent

## How it showed

A tester of [that fix](pytest-check-goes-through-the-tests-mock.md#review) found it, which had caused it.

## Cause

The package kept the `Popen` of its import, which gevent disables.

## Fix

It keeps only `subprocess.run`, and [takes no exit code on trust](pytest-passes-when-sigchld-is-ignored.md).

## Test

The second case of `test_verdicts_stay_right_when_the_system_under_test_changes_how_children_run`. It failed without the fix. The tester's case passes with gevent itself.

## Cost

A test that leaves a stub of `Popen` in place gets an error, where the first fix had checked it.

## Review

A tester who had not written it reran the first case with gevent, and it passes. The test of stubs has become milder: a stub of `Popen` must now only keep a test from passing, as the cost says.
