# Rebuild brings back the second cluster

**Found by** an independent test of restores.

**How it showed.** The documented way back from a mistaken `init` rebuilt the empty second cluster, and exited with 0.

**Cause.** The first cluster's keeper had taken the second's head, and other archives were surveyed only if nothing was left of the head's.

**Fix.** A rebuild surveys every cluster on the disks unless the head's has the runs or the backup. The manual and the refusal also name the `keeper` folders, without which the second cluster can't serve again.

**Test.** `RebuildTest.theFirstClusterComesBackThoughItsNodeHasTakenTheSecondOnesHead`.

**Cost.** One more survey in such a rebuild. If no cluster has runs and no backup is given, the head's is still taken.
