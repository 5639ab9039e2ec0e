# Second receipt header is ignored

**Found by** an independent test of the operator's tools.

**How it showed.** A lost receipt in a second header line got 200, and raised no alarm.

**Cause.** Only the first line of that name was read.

**Fix.** `ReceiptFilter` reads all of them.

**Test.** `ReceiptsTest.aLossIsAnErrorThoughPositionsHaveCaughtUpUntilAForcedRebuildPutsItInDoubt`.

**Cost.** None.
