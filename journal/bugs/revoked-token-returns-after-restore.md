# A revoked token worked again after a restore

## Who found it

An independent test of restores.

## How it showed

A token was revoked after `archive` had been copied. After `rebuild --force` it stored a suite.

## Cause

Only backups left tokens and hooks out. Every other source of a forced rebuild kept them, though it may lack a revocation just as well.

## Fix

Every forced rebuild removes all named tokens and hooks, lists them, and notes each in the audit trail. Suspending them until `--accept` would have brought the revoked one back with the batches.

## Test

`RebuildTest.aTokenThatWasRevokedAfterTheArchiveWasCopiedDoesNotReturn` and `DoubtTest.noTokenOrHookStays`.

## Cost

The operator makes them again after `--force`, as after `--backup`. Events that waited for a hook are dropped.
