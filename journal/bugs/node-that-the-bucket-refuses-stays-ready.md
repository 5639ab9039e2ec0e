# A node that the bucket refused stayed ready

**Found by** an independent test of known issues.

**How it showed.** A node whose requests all got 403 failed every upload, and `/readyz` said 200.

**Cause.** Its failing probe only set a metric.

**Fix.** It is not ready while its last put of a file and its probes have failed, and the catalog gets new blocks, which shows that the leader's puts succeed. If the bucket fails for all, nodes stay ready for reads.

**Test.** `BucketFaultsTest.aNodeIsAtFaultOnlyWhileOthersCanWrite`.

**Cost.** It takes two probes, about 10 s, or a minute where puts hang. Every two minutes it is ready again, until an upload fails.
