# An imported `rw-register` history passed a write skew

**Found by** an independent test of the Jepsen importer.

**How it showed.** B and C each read from A, and each overwrote the key that the other read. `serializable` passed.

**Cause.** Two versions were ordered only by a read of the same key, or by the level's order.

**Fix.** `ImpliedVersionOrder` also orders them wherever the other order would close a cycle, in rounds. `DependencyGraph` keeps the paths in at most 128 MB, or four words a node. What is left is the NP-hard part: an anomaly that shows only by trying both orders of two writes. The manual says so.

**Test.** `ImportJepsenTest` has the write skew and the fractured read. `RandomTransactionsTest` now allows registers no miss.

**Cost.** On a busy machine, in one try each, the import of 200,000 transactions took 36 s for 7 at `serializable`, and 19 s for 9 at `strong-snapshot-isolation`. The first run has 2.4 times the events. 7,500 small random histories had no miss.
