# restore-forgets-unordered-changes

Status: open

## How it showed

After a restore and a rebuild, a tag had its earlier value, and a run was not in a deleted batch that it had joined again. A run that was acknowledged again between two restores expired early.

## Cause

Nothing says which of two copies has the later tag or membership, and two histories of one catalog share its id, so their clocks are compared.

## Fix

None yet, and none was attempted. It takes a count of acknowledgements in the record, which older nodes would drop.

## Test

`OpenBugsTest.aTagsChangedValueComesBack`, `aRunThatJoinedADeletedBatchAgainIsBackInIt` and `aRenewalBetweenTwoRestoresHolds`, expected to fail.

## Cost

None.
