# A run that waited for its replica had the leader read the whole backlog

**Found by** the author of [that rule](../bytes-through-a-node.md), on reading it again half an hour after it had landed. It was never released.

**It showed** in simulation: beside a night of 3,000 jobs, eight large runs of another batch made the leader hold 2,828 jobs, where it should hold a few hundred. It then looks at all of them twice a second.

**Cause.** A node that has room and gets nothing was taken for a sign that no job in memory suits it, so the leader read on, up to 20,000 jobs. Room that is kept for a run's replica looked the same.

**Fix.** A round in which a job waits for its replica gives no such sign. It costs nothing.

**Test.** `LocalityTest.aRunThatWaitsForItsReplicaHasNoBacklogReadIntoMemory`, which failed before.
