# The name of an expired night hid a return

## Who found it

An independent test of the gate's new rule.

## How it showed

A weekly batch of one name had 0, 0 and 20 of 40, and passed. The new rule caused this.

## Cause

Any batch with the last night's name was taken for that night.

## Fix

`NightTable.expire` notes that a night's batch has expired, and the next of its name is another night. After a deletion it is [another attempt](resent-night-excuses-a-return.md).

## Test

`RegressionsTest.theNameOfAnExpiredNightBeginsAnother`, which fails without the fix.

## Cost

A row for each line. A batch that 3.0 expired has none.
