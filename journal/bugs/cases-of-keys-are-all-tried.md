# The checker tried every key's flow on every key

**Found by** a developer who was trying joins on a made-up pool, and read its profile.

**How it showed.** A pool lends units of 200 keys to 16 users. "Do the users of a key ever have more than was lent?" took the engine 17 M steps, and the checker 1,244 M, or 12 s. The verdict was right.

**Cause.** A proof names its cases by their processes, and all keys have the same. The checker replayed the refutations in turn until one closed the case, so it did 20,000 where 200 were needed.

**Fix.** `CaseHints` first gives a case the refutations that name its sums, and none that name only the sums of other cases.

**Test.** `RepaymentTest.theCheckerReplaysOneFlowForEachKey`: 984 M steps without the fix, and 6.5 M with it.

**Cost.** None. Proofs are as they were.
