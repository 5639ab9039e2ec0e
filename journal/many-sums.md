# Many sums: peaks, sweeps and their proofs

**The problem.** On Sluice, flows and the other rules for sums took 14.5 of 35 cold CPU seconds, and it has no windows to speak of. A profile by question showed why.
Each of the 96 sums in a peak crossed the run, on both sides. A sum of maxima was asked about at 12 thresholds. A join spent 40 passes on sums by key before it gave way. And the sweep of vector clocks, which replaces those crossings, took 0.9 s a side.

**The roofline.** A peak of many sums needs a sweep a side and one flow. A sweep of 2 million events with one column, and so next to no merging, takes 0.16 s; with 96 columns it now takes 0.27 s. A flow takes about 250 ns for each event of its windows, or 0.5 s for a whole run.
That makes 1 s on a quiet core, without writing out and booking. Sluice's fullest inbox took 9.5 s, and takes 2.7 s on a busy one.

## What each change gains by itself

The runs have 2 million events. Other work shared the machine, and seconds varied by half, so the table has millions of steps, engine plus checker, where those follow the work.
Seconds are cold CPU. The first three rows are medians of three on a quieter machine, and the others single runs.

| change | question | before | after |
| --- | --- | --- | --- |
| one sweep bounds all sums of a peak | Sluice, fullest inbox | 9.5 s | 3.0 s |
| | Sluice, least sum over keys | 5.1 s | 2.2 s |
| no second sweep, no second write-out of an oversized count, a short walk before the windows | edge cache, whole run | 98.8 s | 80.6 s |
| one flow for a sum of maxima | Sluice, sum of lags | 3.5 s | 0.5 s |
| three to five columns to a word, merged without a branch | the engine's sweep of Sluice, 96 columns | 0.65 s | 0.27 s |
| | the same, 512 columns | 1.78 s | 0.66 s |
| | both, with the optimising compiler | 0.43, 1.02 s | 0.29, 0.78 s |
| the sweep may come after two sums, counts their flows, and a flow starts from the witness | Sluice, fullest inbox | 101+62 | 72+47 |
| the checker books changes straight from the term, one entry an event | the same | 72+47 | 72+41 |
| | stream processor, `group_never_exceeds` | 50+48 | 50+38 |
| totals by key give the join 6 passes, not 40 | Sluice, minted for a merchant | 132+47 | 66+46 |
| | Sluice with bugs, most idle for one merchant | 114+13 | 19+13 |
| | edge cache, `more_copies_than_leases` | 160+45 | 72+46 |
| boxes stop after two unpaid sums, not eight | Sluice, minted for a merchant | 66+46 | 54+46 |
| a box with over 4,096 messages is split before it is narrowed | Sluice, a quiet moment | 17+29 | 6+15 |
| the checker drops each disjunct that the shared windows rule out | message queue, `broker_flooded` | 213+127 | 213+32 |
| [cases are told apart by their sums](bugs/cases-of-keys-are-all-tried.md) | a pool that lends by 200 keys | 17+1,244 | 17+24 |
| | exchange, `shares_not_minted` | 58+103 | 58+73 |

## What failed

- **Reading ahead in the sweep.** I took its 80 ns an event for cache misses. Touching the next 256 events' data in a loop of its own changed nothing.
- **[Paying first from a fall of the very same amount](trials/sums/equal-amounts-first.patch).** It pays all 2,048 of Sluice's keys, where the latest fall leaves hundreds to flows, and leaves 74 of the exchange's 400.
  But a checker that pays the old way then took 300 and 2,275 M steps, and stored proofs need the old way. So the checker would keep two accounts for each sum, to gain about 2%.
- **Skipping a causal flow's short search after one has failed.** 10 to 19 M steps on one sum, and 19 to 25 on another. The time of `rail_over_capacity` is in 5,000 long searches, not in the short ones.
- **A better first guess for a peak's flow.** Even the true peak as a guess spares at most 15% on most whole-run flows, since the ceiling is above it in most windows. A causal flow at the true peak fails on most of them.
- **Two passes over a sum's messages, falls first,** in place of merging an event's changes. Each relay then needed a column: 48 to 81 M steps.
- **Following loose sums too** in a repayment gained nothing that I could measure. It stays, as it is simpler.

## How it was checked

`ClockSweepTest` and `PastSweepTest` hold each sweep against every event's whole past, with up to 41 processes. `PeaksOfSumsTest` holds both new kinds of peak against brute force, and has the checker refuse one less under three proofs. These planted bugs were caught:

| in | bugs |
| --- | --- |
| `ClockSweep` | no guard bits; a column too many to a word; a bit too few; a message's tick ignored; a late deadline |
| `ClockLayout`, `PastSweep` | a field across two longs; a bit too few; one state too many; copying from a sender that has heard less |
| `SumRepayment`, `SumCeilings` | an excess too low by one; paying from a fall that is not in the past; a loose comparison with the best value |
| `StaircaseRule`, `WrittenPeak` | the value taken for the limit; the constant's sign; a gap that passes no threshold taken for an answer |
| `RepaymentCheck` | half a send's weight; entries of two accounts merged; a credit used twice; a wrong first value; the least of a part that is not linear |
| `Refuter` | only the first open disjunct kept |

The first tests missed five of these. In my random peaks, the sum that went first nearly always had the peak, so the ceilings never mattered. One more bug, giving a sum up once it passes 0, only loses its ceiling, and no test sees it.

## What stands in the way

Sums are still about 30% of Sluice's samples: four sweeps 9%, the flows of peaks 6%, causal flows 5%, their check and the staircases 5%.
A sweep's 80 ns an event is the same with either compiler, and has no single cause that I found. A list of the events by rank, with their clocks' places, would spare that from each side's second sweep on, for about 2% and 12 bytes an event.
The exchange's two peaks of cash need a flow over the whole run, because the ceiling is loose at every tick.
