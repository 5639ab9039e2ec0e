# Large clusters miss the promised times after a fault

## Who found it

A [comparison of the promises](../promises-compared.md) with the brief, the other documents and those of 2.1.

## How it showed

From 100 nodes on, a silent node loses its checks after 18 s and repair starts after 28, where P71 and P76 say 6 and 16. Both had been reworded to allow that.
On 484 machines [the leader's death added 13 s](../earlier-figures.md#the-night-on-484-machines) to a run's wait, where P87 says 10. That was 3.0. With 4.0 it added [7.6 s on 257](../real-machines.md), of which only 77 were nodes.

## Cause

When a ZooKeeper server falls silent, hundreds of nodes must shake hands with another in the last third of their sessions. With 6 s, [healthy nodes lost theirs](../thousand-nodes.md#a-leaders-death-again). A new leader's one core is full for ten seconds.

## Fix

Open. It takes cheaper handshakes and a faster leader, and neither was tried. The promises have their first wording again.

## Test

`SessionLengthTest`, which is expected to fail. The 13 s have no test, since they take hundreds of machines.

## Cost

None.
