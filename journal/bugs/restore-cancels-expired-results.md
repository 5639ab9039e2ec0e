# After a restore, expired runs' results showed as `cancelled`

## Who found it

A [comparison of the promises](../promises-compared.md) with the brief, the other documents and those of 2.1.

## How it showed

By reading, and in the catalog's own test. The contract and P67 let only a `DELETE` make a verdict `cancelled`.

## Cause

A backup supplies no verdict, and an expired run can't be checked again. `cancelled` stood in for the missing status.

## Fix

They are `failed`, like the open questions of a run whose logs are lost. Removing the results would have read better, as unchecked. But a batch knows its suites by its results, so it could have forgotten one and passed.

## Test

`RestoredVerdictsTest.noFinalStatusOfABackupSurvivesThoughItsTotalsWereForged` now requires that, and failed before. On a real node three such runs were `failed`, and the gate passed once they had been sent again.

## Cost

The gate of such a batch exits with 4 where it exited with 3 or 1, and so records no night, until the expired runs are sent again.
