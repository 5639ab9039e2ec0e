# A run was shown without its pin and tags just as a rebuild gave them back

## How it showed

A tester of [that fix](run-is-404-as-a-rebuild-returns-it.md#review) found it, on real nodes: 84 of 9,690 reads.

## Cause

The record was read before it was found to be whole.

## Fix

It is read again afterwards (`ResourceLookup.wholeRun`).

## Test

`RecoveryRacesTest.oneThatIsMendedThenIsNotShownAsItWas`. It failed without the fix.

## Cost

Three more calls to the catalog for a run's description.

## Review

The first script was run with real nodes: none of 9,804 reads was stale. The test fails if the first reading is shown. By reading, the list of runs asks whether they are whole before it reads them. No new case was run.
