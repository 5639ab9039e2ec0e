# A new leader on a slow machine did not keep up

**Mended.** Nothing was lost, and no verdict was wrong.

## How it showed

On real one-core machines: five keepers, 72 nodes and 180 workers, at 24.5 full-size runs a second. The catalog's leader was destroyed. The slowest 1% went from 11 s to 79, and had not recovered 70 s later.
116 jobs gave their results up because the catalog did not answer in time.

## Cause, from the logs

| seconds after the death | |
| --- | --- |
| 2 | another keeper leads, as the old session ends. No keeper had ended it, and none deposed or replaced the new leader later |
| 4.5 | the new leader loses its session as a *member*, and joins again half a second later. It noticed the loss of its connection only 0.6 s before that; it was probably on the dead server |
| 8 to 24 | about 22 checks end a second, evenly |
| from 25 | they end in bursts, and the leader's core has no idle time |

That machine had been 70% busy as a follower, with a fifth of its core taken by its host. Another follower was 40% busy. A leader does all that a follower does for its share of the nodes, and makes the blocks too.
Nodes that have left a keeper return after 20 s at the soonest, which is when the bursts began. That fits, but no log shows which keeper a node called. I found no wait of 2 s for the dead machine in the code.
The leader did not step down as slow; its probe is not logged.

## Fix

In a cluster of 50 or more with at least four keepers up, no node calls the leader unless the others fail. `LargeClusterTest` shows that they move. On real machines [the leader's death then added 23 s, and with a second change 7.6](../real-machines.md#77-nodes-and-180-workers-again).

## Still open

- With three keepers the leader keeps its share, since two could not take it.
- A keeper's own membership should prefer its own ZooKeeper server.
- The lead goes to whoever asks first, and not to the keeper with the most idle time.
- The probe for a slow leader looks for a starved process, and not for a full core.
