# A search went on from an earlier checkpoint than its last

**Found by** `SpreadSearchTest`, on a crowded machine ([the first report](search-resumes-too-early.md)), and then by an independent test of paused workers.

**How it showed.** A worker woke from a pause, and put its checkpoint at 140 million steps in the place of one at 4,000 million. Verdicts stayed right.

**Cause.** Of two checkpoints under one key, the one that was stored later won. And a job that was repeated because its machine was slow went on twice, even once its search had helpers.

**Fix.** The row has the steps, and the furthest wins, unless the search could not resume that very one. A holder whose budget lies below the stored checkpoint goes on under a key of its own.
When a search asks for helpers, a later lease of its job ends, and that machine can help.

**Tests.** `SearchCheckpointsTest.aHolderThatIsBehindTakesNothingBackAndOneWithASmallerBudgetKeepsItsOwn` and `LeaseQueueTest.aSlowMachinesJobIsRepeatedOnlyUntilItsSearchAsksForHelpers`.
`SpreadSearchTest` asserts what it did, and now heals its faults after a case that fails.

**Cost.** One more field in a row. A holder that is behind reads the stored checkpoint once.
