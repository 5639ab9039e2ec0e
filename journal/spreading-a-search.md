# Spreading one search, and keeping it exact

One region of a run may hold 90% of its cuts, nobody knows beforehand which, and the verdict, the witness
and the point at which the budget runs out must not depend on workers or crashes.

## A fixed order that still keeps everyone busy

The obvious order over the tree of units is depth first. Then all but one worker speculate, and with a
finite budget most of that is thrown away. Breadth first wastes nothing, but its queue grows with the
budget. We thought both through and built neither. The ledger is a queue of at most 256 units, *booked* in
order. A unit that reaches its limit goes to the back, and gives up its largest boxes as new units only
while the queue has room. Cold units drain, hot ones divide, and the queue's length is itself a function of
the question. Every open unit is one that a single thread would run too.

A unit is a path of splits, so it is a stretch of [0, 1) with exact binary ends. `never_held` needs the
covered stretches to join into one, and a checkpoint is refused unless covered and open stretches tile.
Unit sizes depend on the steps spent and never on the budget, which is why resuming equals a fresh search.

## Against fixed, up-front partitioning

The rival halves the space breadth first into N boxes, and 16 threads take them from a queue. It was added
in `dc00a6f`; `53a26d0` has it with a working `bench/Partitions.java`. Seconds on 16 threads of a quiet
32-core machine, for 2 billion cuts with 90% in one burst: the range of three runs, and the largest box's
share of all steps.

| events in the run | the ledger | 16 boxes | 256 boxes | 4,096 boxes |
| --- | --- | --- | --- | --- |
| 2,000 | 0.68 to 0.70 | 3.4 to 3.7 (51%) | 0.70 to 0.76 (4.9%) | 0.59 to 0.68 (0.2%) |
| 100,000 | **1.01 to 1.09** | 6.1 to 6.3 (91%) | 6.2 to 6.7 (90%) | 3.1 to 4.1 (20%) |

On a short run, enough fixed boxes are as good or a little better. But the number needed grows as the hot
region becomes a smaller part of the run, and a fixed box has no point at which to checkpoint or to stop
for the budget. The rival was removed.

## Sixteen nodes against one

`bench/spread.sh` pins real one-core nodes to cores, times from upload to verdict, and compares the reports.

| version | cuts | 1 node, s | 16 nodes, s | speed-up |
| --- | --- | --- | --- | --- |
| `dc00a6f` | 15 billion | 52, 51, 54 | 9.3, 9.5, 10.0 | 5.7, 5.4, 5.4 |
| `71ce5c3`: a third as many units | 20 billion | 75, 77, 79 | 7.1, 7.3, 11.3 | 10.6, 10.6, 7.1 (the host was short of CPU) |
| `53a26d0`: the owner books at once | 50 billion | 143, 176, 171 | 13.9, 20.2, 13.8 | 10.3, 8.7, 12.4 |
| `e0f16f5`: helpers are let go | 50 billion | 197, 164, 148 | 14.7, 11.9, 10.7 | **13.4, 13.8, 13.9** |

The wrong guess in the first version was that units could grow slowly. That made 3,500 of them, most small,
and the owner's one core had to make a call for each. Now a unit is a sixteenth of the steps spent, up to 33
million, and a long queue is divided more sparingly.

At 10.3, 8.7 and 12.4 I blamed the rest on the machine's virtual cores, which was the second wrong guess. On 16 separate machines the speed-ups
were 13.9, 8.6 and 8.6: a search took either its best time or 5 s more. The third wrong guess was the checkpoint, which comes
every 5 s. The cause was another 5 s. When a search ended, the threads that fed the helpers woke, and struck them off the
list before the owner had gone through it to dismiss them. So all 15 waited for units until they gave the owner up for dead, and
refused the next search meanwhile. It takes an owner with one core to lose that race, and a second search to notice.
A line in the log proved it: 15 helpers "fell silent" after exactly the searches before the slow ones.

Now whoever strikes a helper off tells it, and a young search asks again soon after a refusal. At `be231e2`, on separate
one-core machines with TLS, six new seeds of 50 billion cuts one straight after another, each with the same report as alone:

| | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| 1 node, s (median of 2 or 3 machines) | 120 | 140 | 119 | 131 | 125 | 131 |
| 16 nodes, s | 9.6 | 9.5 | 9.3 | 9.3 | 9.1 | 8.9 |
| speed-up (bar: 12) | **12.5** | **14.8** | **12.7** | **14.1** | **13.7** | **14.8** |
| against the fastest single machine | 12.2 | 12.9 | 12.2 | 13.3 | 13.0 | 14.2 |

What is left is about 0.6 s before helpers work, and the share of the owner's core that goes to bookkeeping.

Memory is flat. `bench/SearchMemory.java` finds 27.1, 27.8, 27.7 and 27.7 thousand KiB of live heap, the
benchmark's own compiler included, at 10 million, 100 million, 1 billion and 10 billion cuts.

## Helpers

A helper gets the question, not the slice: it loads the stored run and plans for itself, so the cluster
knows nothing of how anything is decided. That rests on the planner being deterministic, so the helper
compares a fingerprint of what it would search with the owner's, and declines if they differ. The same
fingerprint names the checkpoint. A unit that is out for four times the usual is given out again and the
first outcome wins; no failure detector is involved.

Progress was first the share of [0, 1) that is covered. On the skewed run that said 92% after a third of
the work. Now each open unit carries a guess from its parent's pace: 4, 22, 50 and 81% where the truth was
9, 28, 56 and 84%.

## `definitely`: 16 nodes were slower than one

It is spread by parts of its frontier, and all rows pass through the owner, which spills them. I had written that it
"can't be expected to scale as far", and not measured it. Measured, 16 machines took 61 and 48 s where one took 41 and 36.

| design | through the owner | 1 thread, 43 million cuts | 16 machines against 1 |
| --- | --- | --- | --- |
| parts by hash; a row says where it came from (last in `be231e2`) | each cut once for each of its up to 8 parents, at 16 bytes; the owner hashes each | 42 s | 0.7, 0.75 |
| **parts by range; sorted and packed by the worker** (`0df32c8`) | the repeats that arose in different parts, at a byte or two; the owner reads only a chunk's ends | 20 s | **5.1, 8.2, 7.2** |
| helpers keep their parts and send to each other | nothing | not built: a lost helper would lose state, and no longer just time | |

The second row's speed-ups are on separate machines, with the runs of `bench/spread.sh definitely`: 54, 77 and 83 s against 10.6, 9.5
and 11.4. That benchmark itself, on one machine and without TLS, gave 9.0, 10.3 and 11.1.
A hash scatters a cut's parents, so no worker can see a repeat. In sorted order most parents are neighbours. The prices:

- Rows no longer say where they came from, so the way back reads every level again. That is a small part of the way there.
- A chunk that straddles two parts goes to both. Chunks end at the widest gap, to keep that rare.
- Small frontiers gain nothing: on runs of 4 to 12 processes both designs take 0.1 to 0.8 s.
- A radix sort seemed the natural choice, but moves every word of a row in every pass. At 512 processes a budget took 12 s
  where it had taken 2. Rows of several words are now merged by index.

It stays short of 16 because every level ends in a barrier, and the first and last levels have few parts.

## Fifty machines

At `e0f16f5`, with TLS and five keepers, which don't search. In the last column four owners were killed just after their first
checkpoint, and ten other nodes, a keeper among them, at random. All three ways gave the same report, witness and text included.

| | one thread (another, busy machine) | 45 workers | with crashes |
| --- | --- | --- | --- |
| 100 billion cuts, `never_held` | 360 s | 12.9 s | 12.3 s |
| a needle among as many | 64 s | 4.5 s | 3.0 s |
| a budget that runs out at 60 billion steps | 220 s | 7.2 s | 8.7 s |
| `definitely`, a wall | 143 s | 18.8 s | 28.5 s |

The nodes were cold in the middle column. `definitely` gains nothing beyond about 16 workers: presumably the owner's one core is then the limit.
