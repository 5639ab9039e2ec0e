# The cookbook's p99 counted events, and not replies

**Found by** an independent test of the connectors.

**How it showed.** Eight slow replies that one event received counted once, and the limit passed.

**Cause.** A derived variable kept one latency an event.

**Fix.** The percentile ranges over the replies.

**Test.** `SuiteReadingsTest.thePercentileIsOfRepliesAndNotOfEvents`.

**Cost.** Nothing.
