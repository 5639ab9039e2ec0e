# A run that a test got by `getfixturevalue` was never checked

## How it showed

Under a module's marker, such a test passed with two lease holders.

## Cause

The plug-in looked for the run among the test's arguments alone.

## Fix

The plug-in asks the test's request for all the fixtures that it has used.

## Test

`test_pytest_plugin.py`: `test_a_run_that_is_requested_while_the_test_runs_is_checked`.

## Cost

None.

## Review

Fifteen tests with two lease holders got their run or their marker in other ways: through another fixture or a thread, from two base classes, a nested class, a parameter, `add_marker` or `unittest`.
One passed: a fixture of the user's own had replaced `run_log`, and was requested late. That is mended (`test_so_is_one_from_a_fixture_that_replaces_ours`, which failed first).
