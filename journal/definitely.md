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
