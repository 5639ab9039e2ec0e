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
