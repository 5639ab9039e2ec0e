# Late stop ends a later batch

**Found by** an independent test of late calls.

**How it showed.** A late stop ended a batch that was made after its position.

**Cause.** It was held only against the name's last deletion.

**Fix.** `StopBatch` is also held against the blocks that made the batch and declared its size.

**Test.** `LateCallsRuleTest.aStopDoesNotEndALaterBatchButGoesAheadOfLaterUploads`.

**Cost.** None.
