# A small worker changed a run's rejection

**Found by** an independent test of machines of different sizes.

**How it showed.** A run with faults in its first and last logs was rejected for the first and as `too_large`, where a node names both faults.

**Cause.** The reader stops at its machine's limit. The run was read again on a larger machine only if *all* its problems were `too_large`.

**Fix.** One `too_large` makes a reading void while some node has higher limits, in `Validate` and in `LargerNodes.read`.

**Test.** `UnvalidatedRunsTest.aFaultyRunThatASmallMachineHasReadInPartGetsTheRejectionOfALargerOne`.

**Cost.** Such a run is read twice, and waits for the larger node if that is away.
