# The healthy quorum store had a bug of its own

**Found by** `bench/guard.py` on the new seed 5207, which called `read_ignores_newest` wrongly `held`, in 4.0 and 4.1 alike.

**How it showed.** The verdict was right. In the raw logs, a replica answers one read twice, the second time with a newer version, and the coordinator then returns the older.

**Cause.** The simulator kept each replica's first reply, though its network repeats messages.

**Fix.** It keeps the newest. The question and its `expect` are unchanged.

**Test.** The guard, on that seed.

**Cost.** None.
