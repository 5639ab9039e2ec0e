# `distinct` listed values outside any budget

**Who found it.** An independent test of the engine.

**How it showed.** A thousand terms `distinct(p.x + N …)` filled a heap of 2 GB at `budget = 0`.

**Cause.** Each calculation got its own list of a column's values, on both sides, with no meter and no safe point.

**Fix.** `ListingAllowance` charges each value that is read, calculated or kept, and passes a safe point. Each column that a question reads adds enough for four whole lists of it.

The first fix made a column's first list free, and charged the others to an allowance that grew with the events. An independent test of it broke both halves: a long calculation in the first list was still free, and two plain `distinct`s were `incomplete` on a run with 16 messages an event.

**Test.** `FreeWorkTest`.

**Cost.** A question that keeps more than about 200,000 values, and four times those of its columns, is `incomplete`.
