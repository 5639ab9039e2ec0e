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
