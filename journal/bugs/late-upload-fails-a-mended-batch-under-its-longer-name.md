# A late upload failed a batch that was mended under a longer name

**Found by** an independent test of [the fix for late uploads](late-upload-fails-a-mended-batch.md).

**How it showed.** A broken upload of `seed` was held back until sound logs were stored as `seed@tonight`. It then gave the batch a rejection, and the gate exited with 2.

**Cause.** `Reject` looked only at the name that was sent, and the mending was recorded under the longer one.

**Fix.** It holds the call against the longer names too (f5acb30b7).

**Test.** `LateCallsRuleTest.aConflictDoesNotFailABatchThatWasMendedSince`, with `r@b`.

**Cost.** None is known. A late upload under an illegal name can still add a rejection after its tar was stored.
