# A worker that was cut off from the bucket waited for it on every fetch

**Found by** an independent test of buckets under faults.

**How it showed.** With the bucket silent for the worker alone, 37 of 60 small runs had their verdicts after a minute.

**Cause.** Each fetch tried the bucket first, for 10 s, and no failure was remembered.

**Fix.** After a failure, logs come through the nodes, and one fetch a minute tries the bucket.

**Test.** `WorkerCallsTest.aBucketThatHasFailedIsNotWaitedForAgainAtOnce`.

**Cost.** One failed read sends a minute of that worker's logs through the nodes. The fetch that tries again may wait 10 s.
