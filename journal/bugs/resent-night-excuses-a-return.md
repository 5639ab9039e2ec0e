# A night that was sent again without its bug still excused that bug

## Who found it

The reproduction of `pinned-run-blocks-new-batch`, whose control began to pass.

## How it showed

A failing night was deleted and sent again, whole and healthy. The bug returned on a later night, and passed. So it did where every night had one name. 3.0 caught both.

## Cause

[An earlier fix](deleted-failed-night-passes-when-resent.md) added all attempts up into one record, so the clean ones left no trace.

## Fix

Each attempt is recorded as a night. For the next batch of that name, `NightTable.before` withholds the failures of the questions that had news.

## Test

`RegressionsTest`: `aBugIsBackAfterItsNightWasSentAgainWithoutIt` and the two after it fail without the fix. `GateModelTest` now sends other runs under a used name.

## Cost

The same runs, sent twice, count twice as evidence, and each attempt takes one of the 200 nights that the gate looks at. A return is judged as after any clean night, so a rare bug needs several.
