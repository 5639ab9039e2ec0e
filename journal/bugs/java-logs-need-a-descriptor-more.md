# Each Java log needs one more descriptor

**Open.** **Found by** an independent test of the libraries' fixes, which had caused it.

**How it showed.** With 1,024 descriptors, one JVM fails at its 339th column log, where 4.0 did at the 509th. It fails at the 509th JSON log, where 4.0 opened 512.

**Cause.** `Tape` and `JsonOutput` each keep a `RandomAccessFile` open only to learn the size.

**Fix.** None yet.

**Test.** `open-bugs/java-logs-need-a-descriptor-more` is expected to fail.

**Cost.** While it is open, such a program needs a higher `ulimit -n`.
