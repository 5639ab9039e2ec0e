# A worker kept the logs of every paused job

**Found by** an independent test of workers.

**How it showed.** With a long question, a one-core worker's scratch folder came to hold all 40 runs of a batch.

**Cause.** Long jobs take no room in a lease, and logs stayed for as long as their job was held.

**Fix.** Logs are let go once they are read.

**Test.** `WorkerCallsTest.logsAreLetGoOnceTheyAreReadAndFetchedAgainIfNeedBe`.

**Cost.** A job that was preempted, or a second job of the same run, fetches them again.
