# `submit` called sound logs in a pipe malformed

## How it showed

A tester of the clients found it, on the real programs, with `submit <(cat run.tar)`.

## Cause

A pipe was sent as a file of no bytes.

## Fix

It is refused as by `check`, with exit code 4. A batch gets a rejection, as for any run that can't be packed.

## Test

`PackedRunTest.aPipeOrADeviceIsNotSentAsAnEmptyTar`. It failed without the fix.

## Cost

None.
