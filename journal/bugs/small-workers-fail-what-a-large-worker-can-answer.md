# Small workers failed questions that a large worker could answer

**Found by** an independent test of [the fix for small workers](small-workers-fail-what-a-node-can-answer.md).

**How it showed.** With small nodes, three questions ended as `failed` on two small workers, beside an idle large one.

**Cause.** A job that had lacked memory was only raised to the largest node.

**Fix.** It goes to the largest sound machine that has not failed at it.

**Test.** `UnevenFarmTest.aJobThatHasLackedMemoryGoesOnlyWhereItHasAsMuchAsOnAnyNode`.

**Cost.** It waits for room there.
