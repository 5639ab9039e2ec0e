# The catalog's log

## The problem

[One history](one-history.md) needs one writer, a way to read that never goes back, and a cluster that stops rather than serve from a state that lacks an acknowledged call.
ZooKeeper gives the first two only while its own disks are sound. `cluster/keeper` is the part between it, the [archive](archive.md) and the rows.

## Choices

These were weighed on paper, unless a number is given.

| question | chosen | the other way |
| --- | --- | --- |
| who may rebuild | the owner of `/leader`, which is elected even while the cluster has stopped | a lock of its own would be a second writer of `/head` |
| where "stopped" is kept | in `/head`, by compare-and-set. A deposed leader's evidence so stops nothing, and the stop outlasts elections | in each keeper's memory, it ends with the node that showed the evidence |
| when a new leader may skip asking the archive | if a barrier has passed during a second session, as long as a member's, that is still alive | the design went by the 2 s session. That can end in an election of ZooKeeper, and the new leader would then wait 6 s more for the very node that fell silent |
| the leader's session | only with the keeper's own ZooKeeper server | with any server, a silent follower of ZooKeeper would depose the leader |
| how followers get blocks | they pull, with a long poll | pushing needs a queue and a cursor for each |
| a node's position | every call shows it, and a keeper answers only from rows that have it | showing it on connecting leaves the calls that overtake that, and needs a second rule for a keeper that lags |
| RocksDB's write-ahead log | none. The archive is one, and a flush every 2,048 blocks bounds the replay | with one, a folder copied while in use may have a hole in the middle that nothing shows |
| where its library is unpacked | in `rows`, and in the temporary folder only if that allows no programs | by default every `kill -9` leaves 17 MB in `/tmp` |
| a blank cluster | no block until a command would change a row. That command founds the cluster and is then sent again | founded at once, by a `Join`, the nodes that come a second later are "another cluster's". Carried out at once, the first upload may lie in a wrong bucket |
| a new watch | ends the node's poll by a second, empty one | hanging up costs a TLS handshake for each wait |
| the archive takes no block | reads go on. The leader asks the other keepers to store that block, and steps down only if one can, or none answers | a successor can't start without the archive, so stepping down would end the reads too |
| `--force` with no archive | goes on from the leader's own rows, if they know more | the design had only the backup, which is older and has no verdicts |

Blocks and snapshots are compressed with zstd at level 1, since rows are JSON.

## What the tests found

`LogHistory` plays the real keeper and archive classes on one to six simulated nodes, on disks and in two kinds of bucket. It draws kills, pauses, cuts in one direction or both, late calls to ZooKeeper
and the bucket, damaged and full row stores, old and blank disks, all keepers or only ZooKeeper going back, and rebuilds that are killed. Clients append to a ledger, read it and watch it, and every answer is held against one list. The last 1,200 histories, on new seeds, had no failure, and the build plays 40.

Five bugs are planted around it: a barrier that writes nothing, a head that is set blindly, an archive that lags, nobody asking what follows the head, and torn rows.
The fourth at first got past 300 histories, since the nodes' own positions always stopped the cluster anyway. It shows only if power is cut within the 5 s before those are synced, so the histories now draw that.

| found by | what | mend |
| --- | --- | --- |
| real processes | all keepers came back blank beside two nodes that had run on. Those needed seconds to give up their sessions, and meanwhile **the keepers answered from empty rows.** The simulation missed it, since its nodes join at once | a node that gets no answer shows its position at the keepers' last addresses, without a session, and a blank leader first listens for 600 ms. Waiting out a session instead would cost every new cluster 6 s or more |
| real processes | a rebuild just after that found no archive, and offered `--force` | while there are doubts, it waits three session timeouts from its election |
| both | a rebuild's call was repeated, and the answer was "nothing was changed" | a request has a number, and the leader remembers the last |
| real processes | a rebuild's caller joined the new ZooKeeper while it waited, which broke its call, and its 8 s for repeating were used up | time in which a keeper was at work does not count |
| the simulation | beside the operator's ZooKeeper, a restarted node led on its old session's seat, and lost it in the middle of a rebuild | only the present session's seat counts |
| the simulation | one flipped byte in the file of the keepers' addresses ended the reminders | it is checked as it is read |
| real nodes | with the archive restored from an old copy, nothing named the rebuild. And while holders were only starting, the message did, which `cluster up` acts on | the advice comes after three session timeouts |
| an independent check | a cluster whose nodes came back with their own folders under other ids, as after a change of port or host name, needed `--force`. Blocks list holders by id | a disk keeps the ids under which it has taken blocks, and answers for one of them |
| an independent check | a copy of `archive`, restored onto blank nodes, was rebuilt "with every acknowledged call", and **a batch passed whose failing run had come after the copy** | a holder vouches for the chain's end only if its node has heard of that cluster |
| the benchmark | at a change of leader every keeper refuses for a moment. A node then moved on, often to the leader that had just fallen silent, and the stall was 5.8 s | a keeper is left only after 800 ms of refusals |

A history failed to repeat once, under Maven, with logging on. I take the test runner's output for the cause, which takes locks in real time; eight other processes agreed with each other. The tests now log nothing.

## Measured

`bench/catalog-log`, with TLS, on disks: three keepers on one core each with a heap of 1 GiB, and two more nodes. A run is one `Upload` and one `Publish` with their real rows, in a batch, under a random name.
**The machine was overloaded by other work, also on the keepers' cores and disk,** so these are lower bounds, and the rows can't be compared closely. Each rate is of 15 s with 512 clients.

| stored runs | | runs a second | the leader's share of its core | one client, a run |
| --- | --- | --- | --- | --- |
| 100,000 | | 1,021, 960, 1,055 | 97% | 30 ms |
| 3 million | just after loading them | 387, 469, 479 | 92 to 100% | 54 ms |
| 3 million | the same processes, warmer | 442, 495, 543 | 71 to 94% | 27 ms |
| 3 million | started again, with faster keys | 848, 823, 572 | 77 to 98% | 41 ms |

That is well under the 2,000 of the trial, which had one small row a run and no TLS or archive. Six million were not tried. Three million take 4.7 GB of rows and a snapshot of 2.1 GB, and a keeper 1.1 GiB of memory at most,
or 1.5 GiB for the one that first wrote them.

I expected RocksDB or the archive to be the limit. Four fifths of the leader's samples are in the commands: of all, 36% in Jackson, 22% in `Key`, 12% in RocksDB's reads. `Key` wrote through a synchronized stream, and no longer does;
on that machine its gain could not be measured alone. What is left is JSON: every command parses and writes its batch's row and totals again. Keeping decoded rows for the length of a block, and uploads in lists, come next.

The longest time in which no run finished, with 32 clients on a node that is no keeper, while one keeper is paused. There were 3 million runs, and no call failed.

| the paused keeper | seconds |
| --- | --- |
| only follows | 2.8 |
| leads the catalog | 2.5, 2.6, 2.7, 3.1, 3.1, 3.2, 3.2 |
| leads ZooKeeper | 3.5, 3.7, 3.8, 4.1, 4.2, 4.3, 4.4, 5.5 |
| leads both | 5.9 |

The last is the sum of two timeouts. So a keeper that leads ZooKeeper tries last, and hands over if it comes to lead both, but at most once a minute.

## Limits

- If every node that knows better is down, blank keepers look like a new cluster. Reminders help only while such a node runs and knows the keepers' addresses.
- A backup is believed in all but its verdicts, so an edited one can bring suites, mutes and nights that never were.
- RocksDB's write stalls, and a long query, hold one of the node's carrier threads. On one core that is the only one.
- The loss of unsynced writes is simulated for the rows, but not for the archive's files.
