# The cookbook's rate limit passed retries

**Found by** an independent test of the shipped suites.

**How it showed.** 30 calls in 30 ms passed if they had one request's id.

**Cause.** The window was keyed by request, so a retry overwrote its first call.

**Fix.** It maps each time to its number of calls, which also counts several in one event.

**Test.** `SuiteReadingsTest.theRateLimitCountsEveryCall`.

**Cost.** Nothing.
