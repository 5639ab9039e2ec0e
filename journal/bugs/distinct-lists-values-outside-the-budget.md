# `distinct` listed values outside any budget

**Who found it.** An independent test of the engine.

**How it showed.** A thousand terms `distinct(p.x + N …)` filled a heap of 2 GB at `budget = 0`.

**Cause.** Each calculation got its own list of a column's values, on both sides, with no meter and no safe point.

**Fix.** A column's first list is free, since it is no larger than the run. Further ones draw on the allowance of the question's derived variables, mostly for their memory. Each list passes a safe point.

**Test.** `FreeWorkTest`.

**Cost.** A question that keeps more than about 200,000 further values, and four for each event, is `incomplete`.
