# Repair deletes the other zones copy

**Found by** an independent test of partitions.

**How it showed.** After a one-way partition, repair replaced the other zone's only replica, which then deleted its sound copy.

**Cause.** As in [the drain's case](drain-leaves-all-copies-on-one-machine.md). A second opinion from the same machine made the replica count as silent.

**Fix.** `ReplicaRepair.mayDisplace` takes a replica off a file only if the copies that are seen to stay span the layout. A replica that has denied having the file, or was given up, may always go. `SpareCopies` deletes no copy on the word of replicas that lie in one place. The guard is not in `MoveCopy`, since the rows can't tell whether a recorded replica has the file.

**Test.** `SpreadTest.aPlaceThatCannotCallTheOthersTakesNoCopyFromThem` and `aCopyIsNotSpareWhileTheReplicasLieInOnePlace`.

**Cost.** One more read of the catalog for each spare copy.
