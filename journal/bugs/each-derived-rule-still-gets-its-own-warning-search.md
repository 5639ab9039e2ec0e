# Each derived rule still had its own first search for warnings

**Who found it.** An independent test of the fix of [each-derived-rule-gets-free-steps-for-warnings](each-derived-rule-gets-free-steps-for-warnings.md).

**How it showed.** At `budget = 0` on 200 events, 20 hard rules took 28 s, and 1,400 had no verdict after 99 s. They now take 24 s and 29 s, on a busy machine.

**Cause.** `QueryWarnings` made a new `IntervalEvaluator`, with new allowances, for each rule.

**Fix.** All rules share one, with the allowances of four queries.

**Test.** Only its reproduction. `FreeWorkTest`'s ten rules are too few to tell this half apart.

**Cost.** Once those are spent, more doubts go to the engine.
