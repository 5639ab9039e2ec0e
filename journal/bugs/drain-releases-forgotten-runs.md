# Drain releases forgotten runs

**Found by** an independent test of drains.

**How it showed.** After a restore, drained nodes were released with the only copies of runs that were not back yet.

**Cause.** The drain counted only files that have rows.

**Fix.** Each store records in `StoreReturns` how far it has come since the last forced rebuild. Until its runs are back it goes on, deletes no file that the catalog lacks, and is not released by a drain. Below format level 4 there is no record, so after any forced rebuild a drain waits until the level has risen. A first fix let the doubt stand for the record, and an independent test then lost runs after a backup of 4.0 and `--accept ''`. A node that keeps logs which can't come back makes the drain exit with 2.

**Test.** `DrainTest.aNodeMayNotGoUntilItsForgottenRunsAreBackWhateverIsAccepted`.

**Cost.** Drains wait after a restore. To give up logs that can't come back, stop the node and drain it again.
