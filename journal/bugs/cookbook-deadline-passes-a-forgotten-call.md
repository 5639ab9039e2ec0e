# The cookbook's deadline passed a forgotten call

**Found by** an independent test of the connectors.

**How it showed.** A call was never answered, but another with its id was: a retry in the event of the reply, or a call to a second server.

**Cause.** The reply removed the request from `waiting`, and the call did not put it back. The map has no server.

**Fix.** A call in the event of its request's reply is put back. A map's key can't be a pair, so `answered_by_one_server` fails a request that is open at two servers.

**Test.** `SuiteReadingsTest.aReplyStandsForNoOtherCall`.

**Cost.** A client that fails over needs a new id for the second server.
