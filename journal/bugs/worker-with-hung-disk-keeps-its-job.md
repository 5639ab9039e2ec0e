# A worker whose disk hung kept its job

**Found by** an independent test of the queue.

**How it showed.** A check of a second was still "loading the run" after 75 s, beside an idle node.

**Cause.** The worker went on renewing its lease, and its gauge of pace got no sample from work that hangs.

**Fix.** [The leader times each lease](../late-jobs.md).

**Test.** `UnevenFarmTest.aSparedNodeTakesOverFromWorkersThatHang` and `aLateJobNeedsNoIdleMachine`.

**Cost.** The hung thread keeps its core on that worker.
