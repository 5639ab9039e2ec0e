# A count sealed spans from before its start

**Found by** an independent test of the importers' fixes.

**How it showed.** An instance sent a span, was killed, restarted under its id, lost a span and counted two. Two had arrived, so the run was sealed, and an overlap passed.

**Cause.** `CountedPeriods.cover` held the first span against the count's start only for deltas.

**Fix.** It does so for cumulative counts too (7ea12bcea).

**Test.** The row `web 15 2 25` of `SpanCountsTest`. The tester's script was not run on the fix.

**Cost.** Such a run has the doubt `uncounted-spans`.
