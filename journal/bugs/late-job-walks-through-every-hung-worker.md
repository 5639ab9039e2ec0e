# A late job tried every hung worker before the node

**Found by** an independent test of [the fix for late jobs](../late-jobs.md).

**How it showed.** With the disks of seven workers hung, a check of 3 s took 78 s beside an idle node.

**Cause.** A node's turn came after two failures, and a lease that was late but still held counted as none.

**Fix.** It counts as one.

**Test.** `UnevenFarmTest.aJobThatIsLateOnTwoWorkersTriesNoThird`.

**Cost.** Such a job still loses 20 s.
