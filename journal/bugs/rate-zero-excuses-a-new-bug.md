# A mute excused a fingerprint that the line never had

## Who found it

An independent test of the gate's new rule.

## How it showed

It passed in 6 runs of 40, since a pull request had put it in a muted issue.

## Cause

The mute stored 0 of 40, and excused what chance could not tell from that.

## Fix

Such a fingerprint is not muted on that line.

## Test

`RegressionsTest.aNewWayFailsHoweverRareAndWhateverElseFails`, which fails without the fix.

## Cost

A pull request's rare variant can't be muted until the line has it.
