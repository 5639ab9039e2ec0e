# Report is final in one zone

**Found by** an independent test of zones.

**How it showed.** A report became final in one zone while the logs' replica in the other was down.

**Cause.** The exception for logs that lie in one place counted only their live replicas.

**Fix.** It applies only if all the logs' replicas are up and lie in one place.

**Test.** `SpreadTest.aReportWaitsWhileTheOnlyReplicaElsewhereIsDown`.

**Cost.** Such a report waits until another zone takes it.
