# An overlap of child spans passed on Java 8

**Found by** an independent test of the connectors.

**How it showed.** Two spans that certainly overlapped were `never_held` with no doubt, in 8 of 20 runs of the real SDK.

**Cause.** That SDK reads the wall clock, which counts milliseconds there, only at a trace's first span in the process. Its descendants are early with it, but were taken as exact since their own times are not round.

**Fix.** A point has the coarse tick also if that ancestor's start is round.

**Test.** `CoarseClockTest.norDoesOneOfChildrenWhoseRootsAreRounded`.

**Cost.** More passes are `incomplete` on Java 8, even of spans within one trace, whose order is in fact exact.
