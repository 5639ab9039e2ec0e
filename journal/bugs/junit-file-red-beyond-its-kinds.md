# A JUnit file had failures that its gate had excused

## Who found it

A review of the source listed it as a lead.

## How it showed

With over 4,096 kinds of failure, the further cases had a fingerprint that the gate need not know, so none was skipped.

## Cause

The bound on kinds replaced a case's fingerprint, and not only its group.

## Fix

A case keeps its own. One that stands for many is excused only if all of theirs are.

## Test

`JUnitFileTest.failuresBeyondAllKindsAreExcusedByTheirOwnFingerprints`.

## Cost

The fingerprints stay in memory, as they do for the exit code.
