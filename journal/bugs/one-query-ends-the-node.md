# One query ended a node

**Who found it.** An independent test of the known issues.

**How it showed.** The query of [distinct-lists-values-outside-the-budget](distinct-lists-values-outside-the-budget.md) filled a node's heap, and the error struck one of ZooKeeper's threads. As a suite's question it once ended all three nodes.

**Cause.** Without a safe point, `HeapBrake` never acted.

**Fix and test.** Those of that bug.

**Cost.** None beyond it. The brake still depends on each loop that allocates having a safe point.
