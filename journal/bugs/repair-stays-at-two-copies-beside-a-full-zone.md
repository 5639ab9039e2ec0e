# Repair stayed at two copies beside a full zone

**Found by** an independent test of [the fix that keeps copies apart](drain-leaves-all-copies-on-one-machine.md), which had caused it.

**How it showed.** A zone's only node with room died. 70 s later its runs still had two copies, though a third node of the other zone had room (P76).

**Cause.** `ReplicaRepair.recruit` skipped a candidate if no replica might be displaced and a majority was sound.

**Fix.** If no replica may go, the file gets a further one (ec7166fa6).

**Test.** `SpreadTest.aThirdCopyIsMadeThoughNoOtherZoneHasRoom`.

**Cost.** The fourth replica stays if the others all return.
