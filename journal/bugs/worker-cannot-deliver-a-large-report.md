# A worker could not deliver a report of over 15 MB

**Found by** two independent tests of workers.

**How it showed.** A check of seconds stayed `running` for five minutes, while the nodes were idle.

**Cause.** The report went as one Base64 string, beyond the JSON parser's limit, and the worker repeated the refused call.

**Fix.** The report goes as it is, behind a short header. A result that is refused, or is beyond 64 MiB, goes back at once, and after two workers a node has the job.

**Test.** `WorkerCallsTest.aLargeReportArrivesWhole` and `aResultThatIsRefusedIsNotOfferedAgain`.

**Cost.** A report beyond 64 MiB is computed up to three times.
