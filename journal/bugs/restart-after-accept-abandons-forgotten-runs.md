# Restart after accept abandons forgotten runs

**Found by** an independent test of restores.

**How it showed.** A node that restarted after `--accept ''` gave up on 14,000 of 16,000 forgotten runs.

**Cause.** That it still had work was only in its memory.

**Fix.** Each store records in `StoreReturns` how far it has come since the last forced rebuild. Until its runs are back it goes on, deletes no file that the catalog lacks, and is not released by a drain. Below format level 4 there is no record, so after any forced rebuild a drain waits until the level has risen. A first fix let the doubt stand for the record, and an independent test then lost runs after a backup of 4.0 and `--accept ''`.

**Test.** `RebuildCommandTest.forgottenRunsOfAnyNameComeBackAfterAnAcceptanceAndARestartButNoBrokenOne`.

**Cost.** In a cluster that was ever rebuilt by force, a node with no record looks through its store once, also after the upgrade or under a new id. That brings back what 4.0 had abandoned, and may bring back an expired run whose set-aside copy is left. Each deletion in such a cluster notes a second tombstone.
