# A bug that had plainly ended passed if it returned in one or two runs

## Who found it

`MonthsOfNightsTest`'s hard workload, when its misses and false alarms were read one by one.

## How it showed

Nights of 60 runs had it in 1, 2, 2, 3, 4, 0, 3 and 1, and ten more in none. Then 2 passed.

## Cause

For under three runs, an absence was held only against the unbroken row of nights before it. One skipped night cut off all earlier evidence.

## Fix

An absence is also held against all nights since the last news, by Fisher's exact test, whatever tonight has.

## Test

`RegressionsTest.aRareBugIsBackInOneRunIfItHadPlainlyEnded`, which failed before. `MonthsOfNightsTest` now allows no miss after so plain an absence.

## Cost

A few more false alarms. [Misses and false alarms](../nights-by-fingerprint.md#misses-and-false-alarms) has the figures.
