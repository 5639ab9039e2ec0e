# Late upload fails a mended batch

**Found by** an independent test of late calls.

**How it showed.** A late copy of a rejected upload gave a mended batch the rejection `logs+HASH`.

**Cause.** `Reject` did not know the name that had been sent.

**Fix.** `Call` carries the name as sent, and `UploadNames` holds the call against the deletion of that name, of each qualified one, and of a member from the same place. `Reject` also yields to a later mending or taking of any of those names. A first fix covered only the name that was sent, and an independent test of it found the same with `RUN@BATCH`.

**Test.** `LateCallsRuleTest.aConflictDoesNotFailABatchThatWasMendedSince`.

**Cost.** A call with a position that loses a race for a name in a batch gets one 503 before its 409.
