# A `definitely` search of 4,096 processes fills the heap

**Open.** **Found by** [an earlier test of the engine](../wrong-verdicts.md), and shown again by an independent test of known limits.

**How it showed.** On 4,096 processes of 30 events and a heap of 768 MiB, a search with 16 threads ran out of memory in 2 of 2 tries (and still does in 4.1), and with four in 1 of 4. With one thread it is `incomplete` (Q137, P24).

**Cause.** By reading: a unit of `LevelSearch` is never smaller than a chunk of up to 64 cuts. Each has 4,096 successors of 4,096 processes, every thread holds such an outcome, and nothing counts those bytes.

**Fix.** None was tried.

**Test.** `open-bugs/definitely-search-of-4096-processes-fills-the-heap` is expected to fail. CI skips it, since it needs 16 busy threads.

**Cost.** While it is open, such a question gets no verdict. On a node the full heap may end the process, which was not tried.
