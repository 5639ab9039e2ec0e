# `disk-backup` was taken for `disk-copy`

## Who found it

An independent test of the fixes.

## How it showed

The second of two different runs was never checked.

## Cause

The first fix of [one-run-under-two-names-fills-batch](one-run-under-two-names-fills-batch.md) went by a name's ending and the tar's hash.

## Fix

Uploads from one place are compared by their logs.

## Test

`RunIdentityTest`.

## Cost

None.
