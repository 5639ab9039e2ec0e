# `SplitTreeTest` failed on a crowded machine

**Who found it.** A partial run of CI at a load of 150.

**How it showed.** `NoSuchElementException` from the test's own transport, in place of the expected refusal.

**Cause.** `Peers` knocks at a node whose call has taken three seconds. The test's transport knew only the migration's paths.

**Fix.** It answers knocks, as a node does. No assertion or limit changed.

**Test.** That one.

**Cost.** None.
