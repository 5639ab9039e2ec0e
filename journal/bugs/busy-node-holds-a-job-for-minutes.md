# A node that was busy with uploads held a job for minutes

**Found by** the trial on 257 machines.

**How it showed.** Storing nodes needed up to 184 s for a check that takes a worker 5 s, while workers were idle.

**Cause.** The gauge of pace counted the whole process's time, so a node whose own uploads took its core was not slow.

**Fix.** [The leader times each lease](../late-jobs.md), by the time that the job's own threads were given. It has not been measured again on real machines.

**Test.** `UnevenFarmTest.andFromWorkersThatCrawl`.

**Cost.** Such a job still loses 10 to 15 s.
