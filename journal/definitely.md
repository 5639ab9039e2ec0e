# Definitely, for conjunctions: no clocks, and a schedule in linear time

**Problem.** Garg and Waldecker's test needs a clock at each end of each true interval. `definitely all(p.busy ...)` has about
200,000 intervals at full size, which is 400 MB of clocks if one process lags and the others' intervals queue up. And an
`avoidable` verdict must come with its schedule.

## The test

| option | cost | |
| --- | --- | --- |
| stream clocks, keep them for queued intervals | a pass with all columns (0.15 to 1.0 s in the design's trial), memory unbounded | not built |
| for each process, keep the greatest cut without its candidate's start | up to one pass a process | not built |
| eliminate by rank; explore a start's future only when that finds nothing | 2 to 8 ms at full size | chosen |

An end that ranks before a start can't follow it, and on real runs that one comparison removes nearly every interval. Futures
are explored only when the run's own order passes a cut with all candidates true. On paper I first tried starts latest first,
which is quadratic when one process flickers while another holds one long interval. Trying the earliest **end** first means no
process explores a stretch twice.

## The schedule

The eliminations give a relay of false stretches, each able to begin while the one before still lasts. Running just the past of
each next beginning is not enough: it can pull a later stretch of the relay to its end before its turn. Mittal and Garg avoid
that with a shortest path in the graph of all intervals. It is enough to jump to the stretch after the last one that has
finished: whatever can begin before that one ends can also begin before the present one ends. That is one pass, and brute
force replays every schedule in the tests.

## Gates for the solver

**Problem.** A count that no flow can bound, such as that of different keys, stayed `incomplete` at nearly every threshold that the run meets. The rule `gate` found the right places, and then could not refute the negation in them.

Every schedule passes the cuts that have one tick's event and nothing that needs it. `GateSolver` samples those gates, three times as densely in each round, and ranks them by how far their least and greatest cuts are from false.
The [solver](solver.md) gets the best twelve of a round. The checker confirms that no schedule misses the gate, and then encodes it by itself, as it does a window. Ranking every tick, as the prototype did, was not built: it costs a restriction for each of them before the first try.

One full-size run of `bench/systems/block_store.py`, each threshold once, on a busy machine:

| `definitely … >= K` | held, before | held, now | open | avoidable |
| --- | --- | --- | --- | --- |
| tenants that write (the peak is 19) | not even 2 | 2, 4 and 6, in 1 to 2 s | 7 to 12 | 14 |
| disks that clients talk to (102) | not even 3 | 3, 5, 6 and 7, in 4 to 7 s | 8 to 12 | 14 |
| disks that serve a client who talks to them | 1 | 1 | 2 | 4 |

The price is paid by thresholds that stay open: 2 billion steps more, which made 11 to 28 s of 1 to 6. Even a plain count has such a band (here 10, with 8 held and 12 avoidable), since the problem is NP-hard.

`SolvedGatesTest` forces gates on for small runs. On 150 seeds they showed 27,125 of 31,285 unavoidable predicates, and no avoidable one. All were confirmed, and 1,975 claims with the gate of a lower threshold were refused.
It failed for both of two bugs that were planted by hand: a gate that leaves out one process's events, and a checker that solves the predicate in place of its negation.

Next: the rule `gate` spends 800 million steps in vain before this begins. And a greedy schedule is all that such counts get on the avoidable side; the flows of `valley` could lead one by a linear count above them.
