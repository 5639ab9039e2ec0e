# A whole tar did not mend its own rejection

## Who found it

An independent test of the fixes.

## How it showed

The batch had the folder `seed-1`, and the rejection of `seed-1.tar` stayed.

## Cause

The first fix of [one-run-under-two-names-fills-batch](one-run-under-two-names-fills-batch.md) went by a name's ending and the tar's hash.

## Fix

Uploads from one place are compared by their logs.

## Test

`RunIdentityTest`.

## Cost

None.
