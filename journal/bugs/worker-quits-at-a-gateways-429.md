# A worker quit at a gateway's 429

**Found by** an independent test behind gateways.

**How it showed.** After 5 s of 429 or 408 from a load balancer, the worker exited with 4.

**Cause.** Every status from 300 to 499 counted as a refusal.

**Fix.** Only 401, 403 and 413 do, and a node's own problem other than 408 and 429. At anything else the worker waits.

**Test.** `WorkerCallsTest.onlyARefusalOfItsTokenOrByANodeIsFinal`.

**Cost.** A worker whose `--server` is some other web server warns every 30 s, and no longer exits.
