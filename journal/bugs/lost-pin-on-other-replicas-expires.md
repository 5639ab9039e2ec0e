# lost-pin-on-other-replicas-expires

## How it showed

A run moved to three other nodes and was pinned. The catalog was restored to before the move. The run expired, and every copy was destroyed.

## Cause

Before an expiry only the replicas that the restored record names are asked, and the tombstone then outweighs the others' manifests.

## Fix

A node that the record does not name puts a later pin back as soon as its clean-up meets the manifest.

## Test

`RetentionAfterLossTest.aLostPinHoldsThoughOnlyNodesThatTheRestoredRecordDoesNotNameKnowOfIt`.

## Cost

None. If the run falls due before any node that knows of the pin is up, [its tombstone spares their copies](batch-deletion-misses-absent-pin.md).
