# A test that stubbed `shutil.which` passed unchecked

Status: fixed. WRONG: a false pass.

## How it showed

A tester of the clients found it. A marked test had `shutil.which` return `/bin/true`, logged two leaders, and passed. `$CUTCHECK` was not set.

## Cause

The plug-in looked for the program before the test's fixtures were undone.

## Fix

It imports the function by name, as it does [`subprocess.run`](pytest-passes-when-sigchld-is-ignored.md).

## Test

`test_a_stub_for_finding_programs_does_not_replace_cutcheck` failed without the fix. The tester's case no longer shows the bug.

## Cost

None.

## Review

By someone who did not write it, who ran the first case again and read the change. Nothing was found.
