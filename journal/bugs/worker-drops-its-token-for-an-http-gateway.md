# A worker left its token out for an `http://` gateway

**Found by** an independent test behind gateways.

**How it showed.** The worker exited with 4, and the advice to send a token.

**Cause.** It sent the token only over TLS, where the other commands always do.

**Fix.** It sends it to every `--server`. An address that a node has named still gets it only over TLS.

**Test.** `WorkerCallsTest.itsTokenGoesToTheServerThatItWasGiven`.

**Cost.** None.
