# Restored expired runs cannot be sent again

**Found by** an independent test of restores.

**How it showed.** After a restore, an expired run that had passed got the rejection `RUN+expired` when it came in another tar, and nothing mended that.

**Cause.** The restore made its result `failed`, so it counted as a failure that other logs might hide.

**Fix.** The row remembers that the backup had a clean pass. That gives no verdict: it only lets another tar take the place, as it could before the restore, and that tar is checked. A forger gains nothing over dropping the member.

**Test.** `RestoredVerdictsTest.anExpiredRunThatHadPassedMayComeInAnotherTarButNoFailure`.

**Cost.** An expired failure must still come in its very tar, or go to a new batch.
