# Old runs in a new batch undo a resolution

This bug is open.

## Who found it

An independent test of the fixes of resolutions.

## How it showed

After `--resolve`, an earlier night's runs were gated again as a new batch. That failed, rightly, and opened the bug. Its real return then passed the next night.

## Cause

A night counts as later than a resolution if its batch was made later, whatever its runs are.

## What was tried

A night with the same hash of its logs as one from before the resolution did not reopen the bug. That mended the case in a unit test. But a harness with fixed seeds gives the very same logs each night
while a bug is not fixed, as `LinesTest.aResolvedBugFailsInItsFirstRun` does. After a mistaken resolution its line would fail every night, and no mute could help. So it was taken out again.

## Test

`open-bugs/old-runs-in-a-new-batch-undo-a-resolution` is expected to fail.
