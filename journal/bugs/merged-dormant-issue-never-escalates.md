# A merged issue whose nights had gone could not escalate

## How it showed

A tester of [an earlier fix](dormant-fingerprint-never-escalates.md#review) found it, on the real programs. An issue of one run was merged into another. Once its night had gone, or with `--since`, it failed 37 of 40 runs, and `--fail-on-new` exited with 0.

## Cause

It founded no issue, since it was stored, and no earlier night had it to compare with.

## Fix

Its fingerprints are tested for a surge if it was merged before tonight's batch began. A later merge may be somebody's answer to tonight's failures, and still ends their alarm.
Those two times are of different machines' clocks.

## Test

`BatchGateTest.anIssueThatWasMergedOnAnEarlierNightCanEscalate`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

One more read of the catalog for a digest.

## Review

On the real programs the first case no longer shows the bug. The test fails on the code before the fix, and no older test was weakened.
The other direction still passes, on a real node: an ongoing issue was merged *into* the one whose nights then went. That one failed 37 of 40 runs, and the gate exited with 0, as it did with `--since`. That is [fixed since](dormant-merge-target-never-escalates.md).
