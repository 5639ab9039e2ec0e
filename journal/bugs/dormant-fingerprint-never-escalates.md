# A fingerprint that only its stored issue remembered could not escalate

## How it showed

A tester of the core found it, on the real programs. An issue had once failed in a second way, on a night that was then deleted. When 37 of 40 runs failed in that way, `--fail-on-new` exited with 0. So it did with a `--since` after that night.

## Cause

A fingerprint that no earlier night has was not tested for a surge, since it would found an issue. This one did not, as the stored issue listed it.

## Fix

Such a fingerprint is tested too, against earlier nights without it.

## Test

`IssueTrackerTest.aFingerprintEscalatesThoughOnlyItsStoredIssueRemembersIt`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

None.

## Review

On real nodes the first case no longer shows the bug. Its test fails on the code before the fix, and no older test was weakened.
It was still so for an issue that a person had merged into another: with `--since`, or once its night was deleted, it failed 37 of 40 runs and the gate passed. That showed twice, and before the fix too.

Since fixed: [merged-dormant-issue-never-escalates](merged-dormant-issue-never-escalates.md).
