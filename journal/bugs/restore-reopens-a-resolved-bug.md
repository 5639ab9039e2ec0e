# Restore reopens a resolved bug

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore by the manual, the gate excused a bug that had been resolved after the backup.

**Cause.** The call was lost with the catalog, and the list of what to repeat did not name resolutions.

**Fix.** The rebuild's message and the manual name resolutions, merges and gates. No batch passes until the operator accepts it.

**Test.** `ReceiptsTest` asserts on the message.

**Cost.** None. A resolution that nobody repeats stays lost.
