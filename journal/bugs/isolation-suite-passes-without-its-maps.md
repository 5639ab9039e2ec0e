# isolation-suite-passes-without-its-maps

## Who found it

An independent review of the fixes to the shipped suites.

## How it showed

The suite passed a lost update whose reads and writes are logged in another shape, or after the commit.

## Cause

To pass runs that only read or only write, both maps had been declared `unset`. The guard for a wrong name looked only at maps of integers.

## Fix

`only_filled_maps` asks that some commit has a key, and that no map is filled after its commit. The guard counts maps of any type.

## Test

The fixtures `txns-without-maps` and `txns-filled-late`, and `QuietRunsTest.aMissingMapMayHaveAnotherName`.

## Cost

One more question.
