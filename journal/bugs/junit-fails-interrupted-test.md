# A healthy JUnit test failed if it left its thread interrupted

## Who found it

An independent test of the clients and connectors.

## How it showed

It ended with `ClosedByInterruptException`.

## Cause

Sealing read the logs through a channel, and the check waits for a process.

## Fix

Sealing reads through a stream. The extension sets the flag aside while it checks, and then restores it.

## Test

`CutcheckExtensionTest.aTestThatLeavesItsThreadInterruptedIsCheckedLikeAnyOther`, which failed first.

## Cost

None.
