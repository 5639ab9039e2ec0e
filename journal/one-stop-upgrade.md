# The upgrade to 4.0 takes one stop

## The problem

3.1 could run beside 3.0. For that, fourteen files looked at the format level or at a peer's version, and more allowed for a field that an older peer had left out.
Four leads, two of them possible false passes and one a possible loss, were about a node of 3.0 in a mixed cluster. 4.0 changes the gate's rows, so the branches would have multiplied.

## What was chosen

- **Older members are no peers.** `MemberIndex` leaves them out of every list, and `PeerGuard` refuses their calls. No other code knows of them.
- **No keeper leads beside one** while `/head` has a lower level (`OlderMembers`). So the older cluster goes on, and a node can be taken back.
- **The first block of 4.0 raises the level.** The released programs already refuse a level that they can't read, and ZooKeeper's compare-and-set refuses a leader that was only paused. Nothing had to be added for either.
- **Rows are converted by the leader before it serves** (`FormatUpgrade`), 4 MiB a block, with the cursor in the same block. So a conversion runs once for each row, and need not be idempotent. 3.1's two repairs of 3.0's rows moved there from the background. The gate's redesign needed none in the end: it reads old nights and mutes in place.

| option | why not |
| --- | --- |
| convert in the background, as 3.1 did | every reader must know both forms for good |
| convert a copy of the rows, and begin a new history | it rewrites all rows for the few that change, and a kill loses all progress |
| put 4.0's members under another znode | a keeper of 3.1 would see no other keeper, and so never give `/leader` up |
| stop an upgraded cluster whenever an older node joins | one forgotten machine would be an outage |

None of these was built. What stays for a later version to roll is small: a member announces its level, `MemberDuty` raises the catalog's, and a keeper refuses a caller that is too old.

## What went wrong

At first imported rows, too, were converted after block 1. `FormatUpgradeTest` killed the leader meanwhile, and the cluster never started: a holder vouches for its archive only if it has heard of the cluster, and nobody hears before a leader serves.
Imported rows, and those of a forced rebuild, are now converted before they are stored. A rebuild without force must not do that, since a keeper that has the last block would go on from its own rows.

The first recording of 3.1's gate had an exit code of 3 for a batch without failures. The recorder had taken a digest with running checks for a finished one. It now waits on the summary.

## What it costs

One stop of all nodes. An older keeper that is left running can win `/leader` at an election, and gives it up after 10 s.
An older node takes some 8 s to refuse an upload, since it takes the refusal of its own calls for a passing fault. Its `/readyz` says why.
