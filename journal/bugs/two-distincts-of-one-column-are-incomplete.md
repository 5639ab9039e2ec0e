# Two `distinct`s of one column were `incomplete`

**Who found it.** An independent test of the first fix of [distinct-lists-values-outside-the-budget](distinct-lists-values-outside-the-budget.md), which caused it. It was never released.

**How it showed.** On 20,000 events with 320,000 messages, `distinct(m.txn …)` beside `distinct(m.txn % 16 …)` had no answer at any budget.

**Cause.** The allowance grew with the events, and the one free list was the one whose name came first.

**Fix.** `ListingAllowance` grows with each column that is read.

**Test.** `FreeWorkTest.thatAllowanceGrowsWithTheColumnAndNotWithTheEvents`.

**Cost.** None.
