# An imported `rw-register` history passed a write skew

**Found by** an independent test of the Jepsen importer.

**How it showed.** B and C each read from A, and each overwrote the key that the other read. `serializable` passed.

**Cause.** Two versions were ordered only by a read of the same key, or by the level's order.

**Fix.** `ImpliedVersionOrder` also orders them wherever the other order would close a cycle, in rounds. `DependencyGraph` keeps the paths in at most 128 MB, or four words a node. What is left is the NP-hard part: an anomaly that shows only by trying both orders of two writes. The manual says so.

**Test.** `ImportJepsenTest` has the write skew and the fractured read. `RandomTransactionsTest` now allows registers no miss.

**Cost.** The import keeps the graph in memory, and goes over it once a round.
