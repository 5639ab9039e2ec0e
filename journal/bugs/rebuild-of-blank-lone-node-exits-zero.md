# Rebuild of blank lone node exits zero

**Found by** an independent test of known limits.

**How it showed.** `cluster rebuild` exited with 0 on a lone node that had lost its disk.

**Cause.** A node that founds its own cluster was an exception to the refusal.

**Fix.** The exception is gone.

**Test.** `InitCommandTest.aLoneNodeThatHasLostItsDiskIsNotRebuilt`.

**Cost.** A rebuild of a lone node that was never written to exits with 2 too.
