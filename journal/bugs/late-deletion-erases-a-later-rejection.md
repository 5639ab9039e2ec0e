# Late deletion erases a later rejection

**Found by** an independent test of late calls.

**How it showed.** A late deletion erased the 422 of a later upload.

**Cause.** A rejected run did not keep its upload's block.

**Fix.** It does, and `DeleteRun` is held against that.

**Test.** `UnvalidatedRunsTest.aLateDeletionErasesNoLaterRejection`.

**Cost.** None.
