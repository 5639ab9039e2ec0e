# One small worker ended fair shares

**Found by** an independent test of the queue.

**How it showed.** Beside an idle worker that no run fitted, a batch of one run waited behind a whole night.

**Cause.** Jobs that were offered to it moved to a second queue, which was first come, first served.

**Fix.** [A job leaves its line only to be granted](../late-jobs.md#lines).

**Test.** `UnevenFarmTest.aMachineThatIsTooSmallChangesNoBatchsShare`.

**Cost.** The leader sorts its waiting jobs anew when a machine of a new size calls.
