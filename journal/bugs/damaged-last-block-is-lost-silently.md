# A damaged last block was taken for the end of history

## Who found it

An independent test of restores.

## How it showed

On a cluster of one, a bit flipped in the archive's last block, and the keeper's folder was lost. The rebuild exited 0 without an acknowledged run.

## Cause

A disk answered "I have nothing later" when it could not tell. The same mistake was in four more places: a segment that can't be read counted as empty; a blank member counted as a witness, though any two members may have
confirmed a block; with `--copies 1` one silent member was allowed, though one confirms a block; and a blank keeper seemed to remember the cluster once another node had reminded it.

## Fix

A holder reports the damage that follows its newest block, with the positions that it may have had. A torn write looks the same, and counts the same. A rebuild counts damaged, blank, restored and absent members alike,
and exits 0 only if they are too few to have confirmed a block. A start after a power cut is not held up, since ZooKeeper has the block that was torn.

## Test

`DiskRecoveryTest.aLogThatEndsInDamageCannotTellWhatFollowsButStopsNoStartFromItsHead` and `RebuildTest.blankMembersCannotTellThatTheyNeverStoodInForTheHolders`.
Two older cases of `RebuildTest`, `LogHistory` and `LogProcessesTest` rebuilt without force after three disks of five were emptied. They now force there, and hold the result against the same calls.

## Cost

Without a bucket, a rebuild after the loss of two members' disks needs `--force`, also when nothing was lost.
