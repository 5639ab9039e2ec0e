# Plain cancel stops the check of an upload under way

**Found by** an independent test of late calls.

**How it showed.** A cancellation without a position cancelled the check of an upload that was under way.

**Cause.** It noted a tombstone though it changed nothing.

**Fix.** A cancellation without a position writes nothing. A deletion without one still notes its tombstone: that only gives an upload under way a 503, as `LateCallsTest` requires.

**Test.** `LateCallsRuleTest.aCancellationWithoutAPositionStopsNoUploadThatIsUnderWay`.

**Cost.** None.
