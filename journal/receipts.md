# Receipts

## The problem

If most keepers are put back from old copies while every node that knows better is down, the cluster is a sound cluster of an earlier day. Two reproductions showed a failed batch that then passed.
No node can know. The clients whose writes were acknowledged do.

## What a receipt is

| option | why not |
| --- | --- |
| the cluster's id and a position | the restored cluster reaches that position again, and the loss passes |
| with the block's hash | the rows would need a hash for every block |
| **with the random number of the leader's term** | chosen. The rows list every term already, and a restart begins a new one |

That misses a cluster whose machines are all put back with their memory, so that the old term goes on, once it has reached the position again.

A receipt is not signed. Anybody who may call could send an old genuine one anyway, so a forgery must be harmless instead: it is only looked up, and it can set one row. Handing it to the keepers as a node's
heard position would have been less code, and would let any reader stop the cluster.

## The way out

The cluster serves, so `rebuild --force` used to do nothing. With the alarm raised, it now shows the keepers that receipt on the operator's word, and rebuilds by force. A mere command that raised the doubt would not do:
the lost positions lie ahead, and only the forced jump of 2³⁰ puts them behind, for receipts and for nodes that return. The receipt's own position has no say in the jump, since it may be forged.

## Keeping them

| option | why not |
| --- | --- |
| by the server's URL | `submit` and `digest` often ask different nodes |
| one file with the highest | needs a lock, and a command that began earlier could overwrite the evidence with a higher receipt of the other history |
| send those of all clusters | grows with every `cluster up` |
| **an empty file for each receipt, in a folder for each cluster** | chosen. One goes only when the cluster has been shown it, or has given a later one in the same term |

A command first shows the receipts of the cluster that was written to last. If the answer names another, for which it has some, it repeats the request. Nothing removes the folder of a cluster that is gone.

A restored copy has its original's id, so a client that writes to both is refused by the original. That is also what must happen when the copy has taken the original's place.

## Cost

An upload may be recorded by another node, so the node that answers passes one more barrier before it names its position.
On three warm nodes that shared four busy cores, a barrier took 1.3 ms (`GET /v1/cluster/position` less `/healthz`), and a tiny upload by itself 12 to 13 ms with it: medians of three rounds of 500. A tar of many runs pays it once.
Throughput was not compared with 3.1's. If that matters, a forwarded upload's answer could carry the position instead.
