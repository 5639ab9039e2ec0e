# Each Java log needed one more descriptor

**Found by** an independent test of the libraries' fixes, which had caused it.

**How it showed.** With 1,024 descriptors, one JVM failed at its 339th column log, where 4.0 did at the 509th. It failed at the 509th JSON log, where 4.0 opened 512.

**Cause.** `Tape` and `JsonOutput` each kept a `RandomAccessFile` open only to learn the size. A stream's own channel could tell it, but closes the stream when a thread that logs is interrupted.

**Fix.** Both use `AppendedFile`, which asks for the size and the file's identity by path. If the path leads elsewhere, it asks the channel on a thread that nobody interrupts.

**Test.** `ProcessLogTest.anOpenLogTakesOneDescriptorAndItsTapeAnother`. The test after it covers the second way.

**Cost.** Each event looks up a path, which takes about 1.4 µs ([figures](../appended-tape.md#what-it-costs)). In a folder that was moved, each starts a thread.
