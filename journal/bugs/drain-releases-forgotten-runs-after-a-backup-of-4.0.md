# After a backup of 4.0, a drain still released forgotten runs

**Found by** an independent test of [the fix for forgotten runs](drain-releases-forgotten-runs.md).

**How it showed.** A cluster of 4.1 with one copy of each run was restored from a backup of 4.0, with one node missing. After `--accept ''` a drain released a node, and 7,955 of 8,000 acknowledged runs were on no other disk.

**Cause.** The restored rows have format level 3, and the missing node holds it there for an hour. Below level 4 the doubt stood for the record of returns, and `--accept ''` ended it.

**Fix.** After a forced rebuild, a drain waits until the level is 4 (ecee03f0b).

**Test.** `StoreReturnsTest.acceptingARebuildEndsNoReturnAtAnyFormatLevel`. The tester's script was not run on the fix.

**Cost.** Such a drain waits for the end of a roll, or up to an hour after that restore.
