# `recheck` with a new suite passed a short night

## Who found it

An independent test saw it once.

## How it showed

A night with one run of the usual two exited with 3 at its gate, and with 0 for `recheck --suite new.toml`.

## Cause

The usual size came from the line's nights of the suite that was asked, and a new one has none.

## Fix

Such a suite goes by the nights of the batch's other suites.

## Test

`LackingRunsTest.aShortNightIsShortForANewSuiteToo`.

## Cost

The last nights of the batch's other suites are read then.
