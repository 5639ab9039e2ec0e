# copied-catalog-empties-bucket

Status: open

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

## Review

A `DELETE` in the copy still destroys the owner's pinned run: `OpenBugsTest.aDeletionInACopyOfTheCatalogSparesTheOwnersRun`, expected to fail. No fix of that was attempted.
