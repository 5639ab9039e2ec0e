# Drain leaves all copies on one machine

**Found by** an independent test of drains.

**How it showed.** With no room elsewhere, a drain moved each run's last outside copy beside the others, and said that the node may go.

**Cause.** Repair asked whether the members span the layout, and never whether the file's new replicas do.

**Fix.** `ReplicaRepair.mayDisplace` takes a replica off a file only if the copies that are seen to stay span the layout. A replica that has denied having the file, or was given up, may always go. `SpareCopies` deletes no copy on the word of replicas that lie in one place. The guard is not in `MoveCopy`, since the rows can't tell whether a recorded replica has the file.

**Test.** `SpreadTest.aDrainWaitsWhileOnlyThePlaceOfTheOtherCopiesHasRoom`.

**Cost.** A drain waits for room elsewhere. If no replica may go, the file gets a fourth, which stays if the others all return. A first fix made that copy only for a file with one sound copy, and so left files at two; `SpreadTest.aThirdCopyIsMadeThoughNoOtherZoneHasRoom` shows that.
