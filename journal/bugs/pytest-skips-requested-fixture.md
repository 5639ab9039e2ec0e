# A run that a test got by `getfixturevalue` was never checked

## How it showed

Under a module's marker, such a test passed with two lease holders.

## Cause

The plug-in looked for the run among the test's arguments alone.

## Fix

The fixture puts the run on the test's node.

## Test

`test_pytest_plugin.py`: `test_a_run_that_is_requested_while_the_test_runs_is_checked`.

## Cost

None.
