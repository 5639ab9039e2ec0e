# Small workers failed questions that a node could answer

**Found by** an independent test of machines of different sizes.

**How it showed.** Three of 32 questions ended as `failed`, out of memory, on two workers of 190 MiB beside an idle node of 2 GiB.

**Cause.** A machine was compared only with the memory for reading the run. The second failure is final, and it came on the next small worker.

**Fix.** A job that has failed for want of memory fits only machines that have as much as the largest node that is up.

**Test.** `UnevenFarmTest.aJobThatHasLackedMemoryGoesOnlyWhereItHasAsMuchAsOnAnyNode`.

**Cost.** While the large node is away, the question can still end as `failed`, and asking again retries it.
