# rebuild-undoes-pin-and-renewal

## How it showed

A rebuild took off a pin that was set after the restore, and lost a renewal.

## Cause

The copy with more changes of the pin counted as the later, but a restore sets the count back.

## Fix

A pin or unpinning first asks the stored manifests for their count, and goes above it. At equal counts the pin wins. For the renewal see [restore-forgets-renewed-retention](restore-forgets-renewed-retention.md).

## Test

`RetentionAfterLossTest.aPinAfterARestoreIsLaterThanAllThatTheRestoreHasLost`.

## Cost

Two calls to peers, or a listing and a read, for each pin; not measured. If a replica or the bucket does not answer in 2 s, the count goes up by 1,000.

## Review

`RecoverySimulationTest` pinned and unpinned under faults, between three lost or restored catalogs, in 300 histories on disks and 300 in a bucket. Each pin ended as it was last acknowledged.
