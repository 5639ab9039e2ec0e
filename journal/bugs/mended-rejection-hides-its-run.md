# A summary missed both a rejection and the run that mended it

## How it showed

A tester of the core found it, on the real programs. An upload got 409, and its failing logs were then stored under another name. A summary or a digest that overlapped that had neither, and passed.

## Cause

Readers listed a batch's runs first and its rejections last. The upload joins the batch, and then removes the rejection.

## Fix

All readers go through `BatchTable.contents`, which reads the rejections before the runs too, and shows those of both reads.

## Test

`BatchRejectionsTest.whicheverOfAReadersStepsTheMendingUploadComesBefore`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

A batch's rejections are read twice; not measured.

## Review

On real nodes the first case no longer shows the bug. Its test fails on the code before the fix, and no older test was weakened.
The other callers of a batch's runs and rejections were only read. None that judges a batch goes around `contents`. Older nodes, which answer as before, were not tried.
