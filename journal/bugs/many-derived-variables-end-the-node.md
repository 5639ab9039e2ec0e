# Many derived variables ended a node

**Who found it.** An independent test of the fix of [one-query-ends-the-node](one-query-ends-the-node.md).

**How it showed.** One question that read 120 to 400 variables `e.x * N`, at `budget = 0` on 96,000 events, filled a heap of 300 MB and ended the node.

**Cause.** Deriving paid for each part of a rule, and nothing for the values that it kept. By reading, `HeapBrake` came too late since all the columns outgrow their arrays at the same event, between two safe points.

**Fix.** Each change of a plain derived variable costs 128 steps of the allowance.

**Test.** `FreeWorkTest.derivedVariablesPayForTheValuesThatTheyKeep`.

**Cost.** A question whose plain derived variables change more than about 780,000 times, and 15 times an event, is `incomplete`.

**Left.** A change of a derived map still costs 16 steps, since the manual allows 33 million of those. Many such maps on a small heap have not been tried.
