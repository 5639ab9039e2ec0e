# A merged fingerprint's surge passed

## Who found it

An independent test of the gate's new rule.

## How it showed

After six nights with 1 of 40, 24 of 40 passed.

## Cause

Its nights were all withheld, and so counted for nothing.

## Fix

A merge excuses only what is no news beside all that the nights saw.

## Test

`RegressionsTest.soDoThoseThatAMergeHasExcused`, which fails without the fix.

## Cost

None that was seen.
