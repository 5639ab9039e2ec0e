# The page rounded peaks beyond 2^53

## How it showed

A tester of the clients found it, on the real programs. A peak of 1,799,020,800,123,456,790 was shown as ending in 800, also by `--html`.

## Cause

JavaScript reads JSON's numbers as doubles.

## Fix

The page keeps the digits of such a peak, and prints those. A browser that does not give `JSON.parse`'s reviver the source text still rounds.

## Test

`BrowserTest.aPeakIsNotRounded`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

None.

## Review

The first case passes. In Chromium, peaks up to 2^63 - 1 and their negatives were exact on the pages of a run and a batch, and in the captions of the trends.
