# A dirty read was taken for a commit

**Found by** an independent test of the Jepsen importer.

**How it showed.** At `read-uncommitted`, a transaction that was read, timed out and was rolled back made a false G0.

**Cause.** Any transaction of unknown outcome whose write was read counted as committed.

**Fix.** That holds only from `read-committed` up, and dependencies join only transactions that took effect.

**Test.** `ImportJepsenTest` has the history.

**Cost.** Nothing.
