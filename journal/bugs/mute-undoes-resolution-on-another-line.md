# A mute for one line excused a resolved bug on another

## Who found it

An independent test of the gate.

## How it showed

After `--resolve --line main` and a mute that was meant for `release`, the bug's return passed on `main`.

## Cause

The mute took `main`'s rates from before the fix, and the gate did not ask whether a muted bug was resolved.

## Fix

The gate asks that first: see [the rule for resolutions](../resolutions-and-repeated-gates.md). A mute also stores that nothing is muted on a line where the issue has ended, by a resolution or an absence.

## Test

`ResolutionsTest.aMuteForAnotherLineDoesNotExcuseIt` and `norOneThatAnAbsenceHasClosed`; `GatePropertiesTest`.

## Cost

After a mistaken `--resolve`, one night must fail before a mute counts again.
