# The cookbook's breaker failed one that started open

**Found by** an independent test of the connectors.

**How it showed.** `open`, `probing`, `closed` was called stuck.

**Cause.** Each step was judged from the derived state, which always started closed.

**Fix.** It is judged from the logged state.

**Test.** `SuiteReadingsTest.aBreakerStartsAsItsLogSays`.

**Cost.** Nothing.
