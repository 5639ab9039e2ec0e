# A full heap inside zstd was called an internal error

**Who found it.** The launcher's test, which failed now and then, and so had a submission refused. An independent test of the engine made it repeat.

**How it showed.** `check` exited with 4, but said "INTERNAL ERROR" where it should have advised a larger heap.

**Cause.** The binding wraps any throwable in an `AssertionError`. Three places each had their own test for a lack of memory, and two looked only at the top of the chain.
A class that fails to initialise for lack of heap also gives other threads a `NoClassDefFoundError`, which was blamed on the temporary folder.

**Fix.** `Fault.of` follows the causes, and says: memory, input, disk or bug. The three places call it. `ParallelTasks` keeps each thread's failure, and passes on a plain `OutOfMemoryError` if any was of memory, so a node's reader sees one too.

**Test.** `FaultTest` and `FailureReporterTest`.

**Cost.** None.
