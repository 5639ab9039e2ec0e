# Jobs that fitted no idle machine shut the queue

**Found by** an independent test of the queue.

**How it showed.** With 24,000 rechecks queued and one worker too small for them, a plain upload of one event got 503.

**Cause.** Those jobs left their lines for a second queue, and at 20,000 the leader read no line any more.

**Fix.** The second queue is gone. [Jobs wait in their lines, by kind](../late-jobs.md#lines), and the bound stops the reading only of lines that have 1,000 jobs in memory.

**Test.** `UnevenFarmTest.jobsThatCannotBeGrantedCloseNoOtherLine`.

**Cost.** Later jobs of such a line, of the same origin, still wait until fewer than 20,000 are in memory.
