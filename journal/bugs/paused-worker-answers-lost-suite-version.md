# A paused worker answered for a version that a restore had lost

**Found by** an independent test of restores.

**How it showed.** After a restore `s@v2` was given another text. A worker that had been paused published its verdicts for the lost text, and the gate passed.

**Cause.** A result was accepted by its run's id and its version's name, which a restore gives out again. The fix, the tests and the cost are [those of a cluster that is founded anew](worker-asks-the-former-clusters-suite.md).
