# Only one of a set's final reads was judged

**Found by** an independent test of the Jepsen importer.

**How it showed.** Of two final reads that overlapped, the one that ended last lacked an element, and the history passed.

**Cause.** Only the read that began last was logged with its members.

**Fix.** Every read that no other follows is judged, against its own members.

**Test.** `ImportJepsenTest` has both orders, and the healthy twin.

**Cost.** The run has the members of each final read.
