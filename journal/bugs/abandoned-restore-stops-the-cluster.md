# A node of an abandoned restore stops the cluster

**Open.** **Found by** a review of the fixes to restores, and shown on real nodes by an independent test of known limits.

**How it showed.** Four nodes restored backup A, and then a backup of the result. One went down, and the others restored A again. When that node returned, uploads got 503: "its catalog has gone back" (P107). It showed in 2 of 2 tries.

**Cause.** The second restore's positions are 2³⁰ above the third's, and `HistoryRollback.shownBy` takes a higher position for proof of a loss.

**Fix.** None was tried for 4.1. [An earlier one](forced-rebuild-leaves-no-margin.md) caused a worse bug, and that file argues that the disks can't tell this case from one where the stop is right.
The tester answers that the nodes which took part in both restores could keep the abandoned one's identity, or that the one node could be kept out, with an alarm.

**Test.** `RebuildTest.aNodeOfAnAbandonedRestoreWithHigherPositionsStopsNothing` is expected to fail.

**Cost.** While it is open, the cluster stops, and says so.
