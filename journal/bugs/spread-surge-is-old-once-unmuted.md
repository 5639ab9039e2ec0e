# A spread surge stayed excused after the unmuting

## Who found it

An independent test of the gate's new rule.

## How it showed

Ten fingerprints went from 10 runs of 100 to 50 under a mute, and passed without it.

## Cause

Muted fingerprints were not judged together against the line, so they were recorded as old.

## Fix

They are, and are then withheld.

## Test

`RegressionsTest.aSpreadSurgeThatAMuteHasExcusedIsNewsOnceItIsUnmuted`, which fails without the fix.

## Cost

None that was seen.
