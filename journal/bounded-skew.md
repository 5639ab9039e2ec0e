# Bounded clock skew

## The problem

On a system whose leases end by the clock, 1.0 answers "two holders at once" with `held` on every healthy run, because no message
keeps the holders apart. With a bound on skew, e also precedes f when ts(e) + skew < ts(f). Every rule, the search, the count of
cuts and the checker have to respect that, and there are up to 2 million squared such pairs.

## Options

| option | cost | verdict |
| --- | --- | --- |
| an edge for each pair, less those that process order implies | about one edge for each event and process: 10^9 at full size. Estimated, not built | too large |
| teach each rule the inequality | no memory, but each of some twenty rules must get it right | too many places for a wrong verdict |
| a chain of virtual ticks, as one more process | at most two edges an event | chosen |
| coarse ticks | the design's trial: 0.6 s against 1.0 s for 32 queries | drops edges, so witnesses need a second test; not built |

Sort all timestamps and all deadlines (ts + skew). A tick stands wherever a deadline is directly followed by a timestamp. An event
needs the last tick before its timestamp, and a tick needs the events whose deadlines it follows. This depends only on the order
that the bound gives, so the checker derives the same ticks with its own code. `Trace.withSkew` returns the run with that process
added. No formula reads it, so the schedules of the longer run, with the ticks struck out, are exactly those that keep to the bound,
and `definitely` needs nothing more. `SkewAwareDetector` takes the ticks out of each witness and schedule. No rule changed.

Timestamps stay exact: nanoseconds don't fit a double, and `2.5` must tie with `0.5 + 2`. Whole timestamps that lie close together
are sorted by counting, and others by comparison.

## Where ticks don't work

**Counting cuts.** A cut appears once for each position that the ticks can have with it. `cuts --skew` therefore uses direct edges
(`SkewEdges`). For a while it projected the ticks away instead, which was [a bug](bugs/cuts-skew-gives-up.md).

**A bound that contradicts the logs.** Then the order has a cycle. I expected to need a search for cycles that alternate between
messages and clocks. But if ts never goes back by more than the skew along a causal path, the timestamps that start each step of
clock order keep rising, so there is no cycle. The least skew is the largest such step back, and one pass finds it with its two events.

## Not built: trying without the bound first

A refutation without skew also holds with it, unless the query uses `before`. So I had planned to try that first. Measured on one
payments run of 512 processes and 2 million events (CPU seconds, one try each, on a busy machine), it would save little. Of the 34
questions that 1.0 could ask, 26 took under half a second either way. These gained most from leaving the bound out:

| question | no bound | skew 10 |
| --- | --- | --- |
| leader completeness, by the pair rule | 10.2 | 16.9 |
| backpressure | 1.5 | 3.0 |
| state machine safety, by the pair rule | 3.8 | 4.4 |

Every question that does need the bound would be planned twice, and proofs would have two shapes. So there is one path.

## How it is tested

`BoundedSkewTest` compares random queries and counts of cuts with brute force, which applies the definition to each cut, and
requires that the bound changes some verdicts. One longer run of it (6,000 runs, 72,000 queries) found no difference, and neither did
252 rounds of the contract's reference fuzzer with all of 2.0's forms (504,000 verdicts, through the whole program).
