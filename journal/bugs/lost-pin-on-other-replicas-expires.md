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

## Review

Three real nodes, one copy, `--retention 70s`. Twelve runs were drained to other nodes, eleven were pinned, and the catalog was restored to before the move. The twelfth expired. The eleven stayed readable throughout, and were pinned after the rebuild.

**The test no longer fails without this fix.** With the call of `restorePin` taken out, all of `RetentionAfterLossTest` and `DeletionLimitsTest` pass. The test looks only after the rebuild, and presumably the sparing tombstone brings the run back by then.
It now also looks before the rebuild, and fails again without that call.
