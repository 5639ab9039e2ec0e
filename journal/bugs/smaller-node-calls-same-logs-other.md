# A node with low limits called a run's own logs "other logs"

**Found by** an independent test of machines of different sizes.

**How it showed.** A stored run was sent again in the other encoding, to a node whose `--max-events` it exceeded. It got 409, and its batch a rejection.

**Cause.** The events were compared within that node's own limits, and `SameEvents` answered "no" when it met one.

**Fix.** It now throws at a limit. The upload is read within the highest counts of any node, and at least the stored run's own events and processes. The stored side is read as any stored run is.
A node that lacks the memory to compare answers 503 if another has more.

**Test.** `ConversionsTest.aRunBeyondALimitIsNotCalledAnother`.

**Cost.** On such a node the comparison begins twice.
