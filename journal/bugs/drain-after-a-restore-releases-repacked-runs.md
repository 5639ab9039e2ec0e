# Drain after a restore releases repacked runs

**Found by** an independent test of the fix for forgotten runs.

**How it showed.** After a restore, a drain released a node with the only successors of packs that the backup named on a node that was gone.

**Cause.** The return of forgotten runs leaves such packs to repair, and no drain waited for that.

**Fix.** The sweep counts such a pack as a spare copy, until the recorded files of its folder are confirmed.

**Test.** `DrainTest.aNodeMayNotGoWithAPackThatMayStandInForOneWhoseNodeIsAway`.

**Cost.** That drain also waits until the nodes that are gone have been drained.
