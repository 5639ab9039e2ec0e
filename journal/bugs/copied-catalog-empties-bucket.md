# copied-catalog-empties-bucket

## How it showed

A cluster that was started from a copy of the catalog expired a run that the owner had pinned since.

## Cause

Expiry did not look at the manifests.

## Fix

See [restore-forgets-renewed-retention](restore-forgets-renewed-retention.md). The copy is still not refused, and a `DELETE` that is sent to it is carried out.

## Test

`RetentionAfterLossTest.aRunWhosePinWasLostDoesNotExpireWhileItAwaitsTheRebuild`: to the bucket, a copy is a restored catalog.

## Cost

The same.
