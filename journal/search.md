# The bounded search on one machine

What no fast method decides goes to `detect.search`. It must be exact, give the same answer on any
number of threads, and be of some use on 512 processes and 2 million events, where it can't enumerate
anything. How its units are shared out is in [spreading-a-search.md](spreading-a-search.md). Unless it
says otherwise, a figure is from `bench/Searches.java`, which runs the search with no planner before it,
on one core of a machine that was busy with other work.

## Only the events that matter

The formula is compiled first. All variables and in-flight messages of one sum become one input, and an
event whose effects cancel (a send that also lowers a balance) is not relevant. The order is then
projected on the relevant events, by moving a cut through each lane's past. (At first it streamed vector clocks, eight columns at a time.) On the yardstick
at 512 processes, `a.balance * b.balance - c.balance * d.balance == 7` is covered in 0.16 s: the whole
run has become 88,000 cuts of four lanes. Where the projection would have more than 8 million edges all
events are kept, and the search merely never splits on a lane that can't change the formula.

## The inner loop

The bar was ParaMount's 18 to 28 million cuts a second, with no predicate. We expected to write its
lexical enumerator. But the search halves boxes anyway, and a box with at most 64 open events is an
order that fits machine words: a cut then costs a count of trailing zeros, two masks and an addition.
Cycles of a slice become one bit. No other enumerator was built.

| run | predicate | million cuts a second |
| --- | --- | --- |
| `generate --shape hot`, 1.05 billion cuts | `sum == K`, unprunable | 315 (260 to 280 on a node, from upload to verdict) |
| `tsviz_shared_var_4_threads.log`, ParaMount's 45 million cuts, with a random 51-bit `x` on each event | `sum == K` | 120 (cold) to 190 |
| the same | `sum % M == K` | 29 to 30 |
| hot | `sum % 101 == K` | 30 |

The first two have a *filter*: a range test on one input, which all true cuts pass. Others are evaluated
at each cut. Doing that incrementally, with queues of stale nodes, gave only 17 million on the last row,
which was a surprise: for a formula of a few nodes the bookkeeping costs more than computing them all. So
small formulas are computed straight through, and large ones incrementally. Generating bytecode was not
tried: on real leftovers the time goes to bounds, not to visits.

## Pruning

Each node of the formula has, over a box, a range, its exact value at the least cut, and a stride that
divides all differences between its values. Strides decide `sum(2 * x) == 7`. Before the first box, the
values of each node are listed while they are fewer than 4,096, which decides that no product of three
queue lengths up to 20 is 23. Whatever would overflow becomes "any value"; a test uses values whose
differences pass 64 bits.

Strides and lists of values were [later deleted](pruning.md#the-second-round): only contrived questions needed them, and the checker
could not confirm what they found.

The weakness is that a box's bound takes each lane by itself. For a sum over many processes it is far too
generous, and on the full-size yardstick the search ruled out a million boxes without visiting one cut. A
minimum cut for each box would be tight, and about a thousand times dearer; it was not tried.

## Finding witnesses where nothing can be covered

Boxes alone missed witnesses that are plentiful in absolute terms but lie near a peak. `Hunt` now goes
first: it takes the formula's slopes as weights, jumps to the heaviest cut, and anneals from there.

| yardstick, seed 1 | boxes alone | with the hunt |
| --- | --- | --- |
| 512: credits in flight `==` 50,001 (boxes) or 55,001 (hunt); the peak is 57,644 | incomplete, 9.9 s | held, 1.2 s |
| 512: credits `> 40000 and` busy `> 300` | incomplete, 11.5 s | held, 2.1 s |
| 64: credits `> 6000 and` busy `> 40` | incomplete, 7.6 s | held, 0.6 s |
| 64: busy `*` queues `== 36000` | incomplete, 7.5 s | held, 0.6 s |
| 512: busy `*` queues `== 1800000` (truth unknown) | incomplete | incomplete |

Its share of the budget grows with the relevant events and the square of the lanes, up to half, so that a
space that can be covered loses almost nothing to it. The planner's `Blends` and `Stroll` overlap with it, but
they serve linear sums only and need no budget, and `Blends` can refute; the hunt takes any formula.

## `definitely`

An event that can only lead away from true is *harmless*, and runs at once: any avoiding schedule can be
rearranged so. That makes a level "so many risky events", and removes about half of a sum's events. The
frontier is divided into ranges that fit memory, and goes to disk packed, with a checksum on each chunk. Each
byte that is written costs 8 steps, so a budget also bounds the disk. It was first divided by hash; see
[spreading-a-search.md](spreading-a-search.md) for why that lost.

Levels are exact and quick up to about 8 talking processes, and hopeless at 24. Between greedy steering and
levels we tried two ways to find an avoiding schedule, on 36 thresholds over yardstick runs of 6, 12 and 24
processes (3,000 to 30,000 events), at the default budget:

| before the levels | decided of 36 | example: 12 processes, credits `> 450` to `> 700` |
| --- | --- | --- |
| one walk that retreats from dead ends, with noise (`Retreats`, added in `e3d0ead`, since removed) | 19 | none of 5 |
| **a beam of the cuts furthest from true, widened at dead ends** | **30** | all 5, in 0.02 to 0.43 s |
| the beam, but following the plain order while nothing is in the way | 29 | all 5, in 0.04 to 0.70 s |

The single walk failed because a blocked process lets the others run far ahead and use up the slack, long
before the dead end shows. The third row was meant to make the beam cheap enough for full-size runs. It
decided none of 12 such queries and was dropped. So at full size, `definitely` on a sum is decided by the
planner or by steering, or else it is `incomplete`: that is the search's largest gap.

## Counting

`cuts` uses the same boxes, units and ledger, but does not visit: lanes that no open message joins
multiply, and counts of joined lanes are remembered, as in a model counter. All five real logs take 0.4 s
each, nearly all of it start-up. `voldemort.log`, which nobody had counted, has 11,105,349,632 cuts.

## Proofs

A search gives `verify` no hints. The tiling alone proves little, since each box would have to be searched
again, so the checker searches for itself where it can, and says so where it can't.
