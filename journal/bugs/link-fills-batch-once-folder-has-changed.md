# A link to a run still filled a short batch

## Who found it

An independent test of the fixes.

## How it showed

The run's logs were compressed between two commands, and it counted twice.

## Cause

The first fix of [one-run-under-two-names-fills-batch](one-run-under-two-names-fills-batch.md) went by a name's ending and the tar's hash.

## Fix

Uploads from one place are compared by their logs.

## Test

`RunIdentityTest`.

## Cost

None.
