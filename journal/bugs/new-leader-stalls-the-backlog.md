# A new leader slowed a backlog to a twentieth for 10 s

**Found by** an independent test of elections under a backlog.

**How it showed.** After an election, small runs were decided at 20 a second instead of 450.

**Cause.** Every older job that was granted in the first 10 s was suspected of having killed the leader, and so cost two commands while it held its core.

**Fix.** Only the first are in doubt, as many as the largest node can hold.

**Test.** `UnevenFarmTest.aNewLeaderDoubtsOnlyAsManyJobsAsANodeCanHold`.

**Not shown to be enough.** On five cores that two other trials shared, the reproduction still lost 12.8 s, and 4.2 s for a follower. A second try, on three crowded cores, lost 15.2 s and 6.9. So it stays **open**. `open-bugs/new-leader-stalls-the-backlog` is expected to fail. CI skips it, since it needs a large load.

**Cost.** Those 64 jobs a core still cost the two commands.
