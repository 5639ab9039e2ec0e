# A second resolution replaced the first

## Who found it

An independent test of the gate.

## How it showed

An issue that was unmerged between two resolutions of one day was open again.

## Cause

Both rows had one key.

## Fix

The key has the call's position, and a row only gains fingerprints.

## Test

`ResolutionsTest.aSecondResolutionLeavesClosedWhatWasUnmergedMeanwhile`.

## Cost

A row for each call and line.
