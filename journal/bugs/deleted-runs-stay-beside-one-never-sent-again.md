# Deleted runs stay beside one never sent again

**Found by** an independent test of known limits.

**How it showed.** Deleted runs stayed on three disks, in a pack that a dead writer never recorded, since one of its runs was never sent again.

**Cause.** Such a pack went only as a whole.

**Fix.** `OrphanSweep` writes it again, in the same place and with the same stamp, without the deleted runs. The old one goes once that is synced.

**Test.** `OrphanTest.logsThatNoOtherFileHasStayWhenADeletedRunLeavesTheirPack`.

**Cost.** Two more reads of the catalog for each such pack in each sweep.
