# After a restore to before the upgrade, absent nodes of an older version destroyed a pinned run

LOST DATA.

## How it showed

By reading, and then on five real nodes. Two nodes of 54240ace take a pin and go down. The catalog goes back to before that, and the three others start with this version. The run's batch is deleted.
The two return as they were, and no disk has the run. In simulation an expiry took the run too.

## Cause

An older version obeys every tombstone. [A deletion waited](batch-deletion-misses-absent-pin.md) only for older nodes that an upgraded one had met, and asked only the record's replicas. Repair soon takes absent nodes off the record.

## Fix

Whoever first opens or repairs an older version's catalog lists the nodes that its records name (`OlderHolderTable`). A node leaves the list when it starts with this version.
While enough of them to have taken a pin are down, silent or have runs set aside, nothing expires and a batch's deletion gets 503 (`OlderHolders`). Draining nodes don't count, and `rebuild --force` gives absent ones up.
The list lapses `--retention` after an older version was last seen, or nodes that are gone for good would fill the disks. [Nodes that it lacks](unseen-older-versions-lose-a-run.md) are not waited for.

## Test

`DeletionLimitsTest.alsoIfTheCatalogIsFromBeforeTheUpgrade` and `andWhenThoseReturnTheyAreAskedThoughTheyAreNoReplicas`. Both failed while the list lacked the two nodes.
Once on the real nodes, both deletions got 503, and after the rebuild the run was pinned.

## Cost

A new znode, `/older-holders`. The first upgraded node reads every record once. During an upgrade a batch's deletion asks the older nodes about each run, and not only its replicas.
If older nodes of two machines are switched off without a drain, expiry can be late by `--retention`. One more read for each expiry and each move. Nothing is measured.

## Review

A real cluster of one was upgraded from 1.0 and from 54240ace, and deleted its batches at once. Three simulated nodes, started one by one on a catalog laid out as an older one, left the list empty.
`DeletionLimitsTest` passed on eight other seeds. Found, and open: [a node whose name changes with the upgrade waits for itself](renamed-nodes-wait-for-themselves.md). No real cluster of several nodes was upgraded.
