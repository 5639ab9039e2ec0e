# Plain cancel stops the check of an upload under way

**Found by** an independent test of late calls.

**How it showed.** A cancellation without a position cancelled the check of an upload that was under way.

**Cause.** It noted a tombstone though it changed nothing.

**Fix.** A cancellation or deletion without a position writes nothing.

**Test.** `LateCallsRuleTest.callsWithoutAPositionOverruleNoUploadThatIsUnderWay`.

**Cost.** None.
