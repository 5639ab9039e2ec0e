# An issue into which another was merged could not escalate once its nights had gone

## How it showed

A tester of [an earlier fix](merged-dormant-issue-never-escalates.md) found it, on the real programs. It failed 37 of 40 runs, and `--fail-on-new` exited with 0.

## Cause

That fix looked only at the issue that was merged.

## Fix

It looks at both.

## Test

`BatchGateTest.anIssueIntoWhichAnotherWasMergedCanEscalate`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

None.

## Review

The change was read, and the first case run again on a real node, where it no longer shows the bug. The test fails without the fix. Chains of merges were not run.
