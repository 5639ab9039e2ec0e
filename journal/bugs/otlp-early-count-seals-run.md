# An early count of spans sealed a run

**Found by** an independent test of the importers.

**How it showed.** One span was lost before the SDK's periodic count, and one began after it. The numbers agreed, and `--strict` passed.

**Cause.** Only numbers were compared, and not when they were taken.

**Fix.** `CountedPeriods` asks that each span began within a period that was counted, and that deltas leave no gap. A listener saves those periods with its counts.

**Test.** `SpanCountsTest` has early counts, gaps and restarts, from files, a listener and its saved folder.

**Cost.** `uncounted-spans` now also goes to counts without a time, to a folder that 4.0's listener saved, and to deltas whose exporter skips idle intervals.
