# After the upgrade, a muted bug's surge passed

## Who found it

An independent test of the gate's new rule.

## How it showed

Seven nights of 3.0 had 2 of 40, and 10 of 40 passed. The new rule caused this.

## Cause

Nights that may have been muted were dropped altogether.

## Fix

`LineHistory.seen` has all that nights saw. It excuses nothing, and can show a surge.

## Test

`RegressionsTest.nightsThatMayHaveBeenMutedStillShowASurge`, which fails without the fix.

## Cost

A second pass over the nights.
