# A cold leader is swamped at peak

**Open.** **Found by** an independent test on 257 machines.

**How it showed.** Once, with 1,600 runs open and four of five keepers up, the catalog's leader froze. Another led after 2.3 s, but had no idle time until 21 s. The cluster lost about 13 s of its work, where P87 allows a fault 10.

**Cause.** Not shown, since that keeper was not profiled. It had never led, so that code was cold. With only three keepers up it also serves its share of the nodes, and calls that wait are repeated.

**Fix.** None. This is what is left of [the overloaded new leader](new-leader-is-overloaded.md). A [related bug](new-leader-stalls-the-backlog.md) was worked on, but this case was not run again.

**Test.** None: only real machines have shown it.

**Cost.** While it is open, only time.
