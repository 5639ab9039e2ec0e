# A batch passed once its rejection had expired

## How it showed

A tester of the core found it, on the real programs. A batch had a refused upload and a passing run, which was pinned, or renewed by later nights. After `--retention` its gate exited with 0.

## Cause

Each rejection expired by its own age, and so did the warnings of a repeated upload.

## Fix

What a batch shows of either stays until it has no runs. Mended rejections, and the warnings of runs that have left, expire as before.

## Test

`BatchRejectionsTest.norDoesARejectionOrAWarningExpireBeforeTheBatchsRuns`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

A batch that is filled for ever keeps its rejections, at most 25,000, until they are mended or it is deleted. An older coordinator still expires them.

## Review

On real nodes the first case no longer shows the bug. Its test fails on the code before the fix, and no older test was weakened.
On a real node with a retention of 10 s, a rejection of 80 s still gave 2. So it did after the catalog was lost and rebuilt, and 30 s later. One that was mended at that age stayed mended,
and the batch went once its run was unpinned. Warnings were only read, and a bucket and older coordinators were not tried.
