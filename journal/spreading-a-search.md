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

## Sixteen nodes against one: the bar of 12 is met in one run of three

`bench/spread.sh` pins real one-core nodes to cores, times from upload to verdict, and compares the reports.

| version | cuts | 1 node, s | 16 nodes, s | speed-up |
| --- | --- | --- | --- | --- |
| `dc00a6f` | 15 billion | 52, 51, 54 | 9.3, 9.5, 10.0 | 5.7, 5.4, 5.4 |
| `71ce5c3`: a third as many units | 20 billion | 75, 77, 79 | 7.1, 7.3, 11.3 | 10.6, 10.6, 7.1 (the host was short of CPU) |
| `53a26d0`: the owner books at once | 50 billion | 143, 176, 171 | 13.9, 20.2, 13.8 | **10.3, 8.7, 12.4** |

The wrong guess in the first version was that units could grow slowly. That made 3,500 of them, most small,
and the owner's one core had to make a call for each. Now a unit is a sixteenth of the steps spent, up to 33
million, and a long queue is divided more sparingly.

What is left: about 0.6 s pass before helpers work, and each busy core is slower than a lone one. The second
seems to be mostly the machine, whose cores are virtual: in the table above, 16 threads with 4,096 even boxes
and no network do 3.0 to 3.5 billion cuts a second, and 16 nodes did 3.6 billion in their two better runs.
The run of 20.2 s is not explained.

Separate machines say that the machine is not the whole story. On 16 of one core, at `1a4b4b3`, with 50 billion cuts, one
node took 110 to 158 s (medians of 125, 123 and 121 for three seeds), and all 16 took 9.0, 14.4 and 14.1 s, with the same
reports: **13.9, 8.6 and 8.6 times**. There as here a search takes either its best time or 5 to 6 s more, which looks like
one fixed wait, not like slow cores. The checkpoint interval is 5 s, and the slow searches came straight after another.
Neither lead has been followed.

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

`definitely` is spread by parts of its frontier. All rows pass through the owner, which spills them, so it
can't be expected to scale as far; its speed-up was not measured.
