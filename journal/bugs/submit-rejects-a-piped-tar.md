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

## Review

Somebody else ran the first case again, and it no longer shows. A link to a tar, and standard input from a file, are still sent. A batch gets its rejection. The Python client still sends a named pipe as an empty tar, which is rejected as malformed.
