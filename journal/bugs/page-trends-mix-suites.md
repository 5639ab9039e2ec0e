# A batch of rejections was plotted in every suite's trends

## Who found it

An independent test of the page, in Chromium.

## How it showed

It hid another suite's last night. Also, an escalating issue was "new or back", a rejected run was "no run", and a cancelled suite said "No run has failed".

## Cause

Such a batch has no suite, so it was given to all.

## Fix

It is plotted only for the suites of its line. The three texts are mended.

## Test

`GateBrowserTest.aBatchOfRejectionsIsOnlyInTheTrendsOfItsLine`, which fails on 3.0.

## Cost

Without a line it is only in the list of batches.
