# Small runs' waits, frozen nodes and idle ones

`bench/waits.py` measures all three, with TLS, one core a node, and every report compared with the local one. **The client shared those cores, and the machine was at a load of 30 to 60.** Each figure is one run.

## Small runs during a night

Uploads had one place a core for validating and one for checking, in order of arrival. So a run of a thousand events waited for every full-size one on its node.

| option | |
| --- | --- |
| shortest first | a stream of small runs would starve the night |
| a class of work of their own | a dozen places ask whether work is an upload's |
| **places and a line of their own, and every other slice of the uploads' time** | each kind keeps half, and takes what the other leaves |

Three nodes, nine payments runs open, five small runs a second. The slowest 1% waited 48 s before, 5.4 s with this, and 2.1 s once small runs were also packed and the engine was quicker. The bar is 5.
Those were single uploads. A pack of more than 16 runs is validated as a large run is, and waits for room on a full node.

## A frozen node

Four nodes at 70% of their full load of runs of 20,000 events, which was 7 to 9 a second. **The three that are left are then at 93%**, so a backlog drains slowly. Seconds added to the slowest 1% of the next 30 s:

| | no keeper | a follower | the catalog's leader | ZooKeeper's leader |
| --- | --- | --- | --- | --- |
| before, at only 1.9 runs a second | 3.2 | 3.1 | 4.3 | 4.3 |
| a reader leaves a silent replica; a wait knocks after 0.5 s | 2.5 | 2.3 | 3.8 | 5.5 |
| followers give ZooKeeper's leader 2 s, not 3 | | | 3.3 | 5.3, 4.1 |
| a reconnecting client passes over a frozen server; 5.5 runs a second | | | | 4.6, 4.3, 3.6 |

The full load is measured after two minutes of warming up, so these rates may be under 70%, the last most of all. The bar is 5, and the goal of 2 is missed. Every limit on silence is now 2 s or more, so that a collection or a busy core deposes nobody, and the goal would need about one.

The first row's load came from nodes that were still cold, so it is no fair baseline. I expected a second from the third row, and got little. The logs showed the catalog back after 2.6 s, and two nodes not ready for 2.5 s more.
Their ZooKeeper clients probe a server before they try it, but a frozen process's kernel accepts a connection. The probe now waits for the server to hang up.

## An idle node

An idle node switched threads 500 times a second, and a switch took 70 µs on that virtual machine. The tasks themselves were a quarter of the cost. A virtual thread's timer wakes three threads of the system.

| | switches a second | share of a core, without the compiler and collector: no keeper, keepers |
| --- | --- | --- |
| all periodic tasks wake on one grid, and four loops are slower | 340 to 510 | 1.9%, 2.6 to 4.1% |
| **twelve loops wait for events**, with no grid | 170 to 270 | 1.5%, 2.3 to 2.7% |

I had expected the grid to do it all. **The bar of 1% is missed.** What is left is the heartbeats by which silence is noticed, in code that is still interpreted: a long poll or two a second, ZooKeeper's pings, and the tick that notices a pause.
These nodes had worked for only seconds, and their compilers took a further 0.4 to 1%.

The new timing failed `RebuildTest`: for 250 ms after a rebuild had returned, a follower still told callers to run one. It now asks the leader again before it passes such a refusal on.

## The cluster's part of a full-size run

Three nodes, from 40 s after their first wave of payments runs. No core was idle for more than 0.1% of the time. Of 12.1 s a run:

| | ms |
| --- | --- |
| reading and checking | 9,100 |
| receiving, sending, writing and syncing three copies | 350 |
| SHA-256 of those; the scrubber | 160; 90 |
| the catalog, ZooKeeper, small calls and waking, of which half is what an idle node uses | 800 |
| the compiler, still warming up | 610 |
| the collector, with its barriers | 480 |

**Nothing was gained here but through the idle loops.** Moving bytes is mostly the kernel's time, and larger buffers could save about 1% of a run, so I left it. Flags were tried in one process each, side by side, with a node's heap and three traces in memory.
These are seconds a run, of the checking thread and of all others:

| | runs 1 to 6 | 7 to 12 | 13 to 18 | 19 to 24 |
| --- | --- | --- | --- | --- |
| **as `cluster up` starts a node** | 9.3 + 3.4 | 5.8 + 0.4 | 6.2 + 0.3 | 5.6 + 0.2 |
| the launcher's later compiling for one core | 9.2 + 3.0 | 6.1 + 0.3 | 6.5 + 0.3 | 6.6 + 0.3 |
| marking from 75% of the heap, and no unloading of classes | 9.6 + 4.0 | 5.2 + 0.5 | 6.7 + 0.3 | 6.2 + 0.2 |
| the serial collector | 8.2 + 4.4 | 5.2 + 0.5 | 5.6 + 0.4 | 5.7 + 0.3 |

Once warm, compiler and collector are 4% together, and the differences are within the noise.

## The second round

The full load is now measured again before each fault, and the best so far counts. The client has a core of its own. Each figure is again one run.

| seconds added, at 8 to 11 runs a second | no keeper | a follower | the catalog's leader | ZooKeeper's leader |
| --- | --- | --- | --- | --- |
| before | 4.0 | 4.0 | **5.9** | **5.1** |
| a second of silence, where a mistake is cheap | 0.9 | 0.7 | **9.8** | 4.2 |
| and a node whose small runs are late passes new ones on | | | 2.7 | |

The seconds before a fault were noisy: their slowest 1% was 0.8 to 2.7 s. After it, that was 3.4, 2.5, 5.4 and 5.6 s in the last run of each kind.

A knock now has 1 s, unless that peer has been slow within a minute or the cluster is large. A client's small call has 1.25 s. A pack that was passed to a frozen peer had waited for its session to end.
The 9.8 s were the first fault on that cluster. The new leader finished no check for 6 s, and still took a third of the uploads, since its line was no longer than the others'. It was probably compiling the leader's code.
Either leader's silence still stops all writes for about 3 s, so the goal of 2 is missed there.

**A folder of 50 small runs** took `submit --wait` 5.7 to 11.2 s beside nine open payments runs, and 4.7 to 5.5 alone. With packs scheduled as small runs it took 5.2 to 8.5, and 3.9 to 4.3 alone.
That includes the client's start, and the small runs get half of the cores. **By that measure the bar of 5 s is missed.**

**An idle node** no longer polls for jobs to steal or for changes of the terms, and a call that waits no longer wakes four times a second. After two minutes of work and half a minute's rest a node used 1.0%, and keepers 1.6 to 2.3.
The earlier figures were of colder nodes, so only part of that is a gain. ZooKeeper's own threads take 0.7% of a keeper.

**Repair's share** was too small for the audit's `large`: one node was the first source of most files, and 830 MB took over 120 s. Sources now take turns, and the share is 12 MiB a second.
That was [6 for the sake of waits](waits.md#the-second-round). That seed then had its copies back in 54 s. The simulated nights keep their limits with 12; real machines have not tried it.
