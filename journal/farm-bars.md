# The farm's bars

## The problem

A small run cost 14.5 ms through `submit`, against a goal of 8, and four other bars were missed. All figures here are from three one-core nodes whose client shared their cores, on a machine at a load of 35 to 250.
**Unchanged code varied by a third from core to core,** so the gains are given as shares of a profile, one profile each, and not as times.

## What was changed

| change | before | after |
| --- | --- | --- |
| workers come from a pool, and one loop saves slow jobs' verdicts. Each job had a thread of the system and a sleeping virtual one | 7.9% for starting and waking threads | 5.5% |
| a call's small tars stay in memory on their way into a pack. A `PUT`'s still gets a file | 4.2% for taking the call and reading tags | 0.9% |
| a first check's next question asks for no new decision of the scheduler, and waiting for a worker sets no timer | 0.8% for the first | not measured |
| a report waits for small checks that have only just begun | 0.86 calls to replicas for each `PUT` | 0.77, over a longer stretch; perhaps noise |
| the store's slow survey reads 250 rows a second, not 1,000 | a seventh of an idle node | no gain that I could measure: 3.0 and 3.6% became 3.4% |

In one process, a new thread for each run also made its questions 0.5 to 1 ms slower, of 4. With the first two rows, reading and checking rose from 47 to 56% of all samples, so a run is about a sixth cheaper.
30,000 runs cost 17.3 ms each before and 12.3 after, but the load fell meanwhile. The rest of the way from 14.5 is the engine's work and a quieter machine, which I did not tell apart.

## What failed

| tried | result |
| --- | --- |
| asking one question of 16 runs, and then the next, so that its code stays in the cache | 15% of the questions' time in one process, or 7% of a run. Jobs would have to run in groups, so it is not built |
| four times the thresholds of the optimising compiler; no speculative traps | both seemed to save a quarter of the warm-up. With the cores swapped, the defaults won twice |
| compact object headers; the serial collector | within the noise |
| a `submit` that compiles later and opens six connections for reports, not sixteen | 6.9 to 10.2 s for a folder, against 6.5 to 10.4 |

## Each bar

Each figure is one run, or the range of those named. Those with no commit are of `1757ebea`.

| | bar | figure | |
| --- | --- | --- | --- |
| 100,000 runs through `submit` | 18 ms; goal 8 | 8.1 ms, 308 s | the goal is just missed |
| a `PUT` each, the first 8,000 | 2.5 times as cheap | 34.9 ms against 100.1, or 2.9 times | an earlier pair, before the reports' wait, had 45.8 against 99.9, or **2.2**. That change can't explain the difference; one more run with it had 35.1 |
| single small runs' slowest 1% in a night | 5 s | 1.3 s (`d2321c0f`) | |
| a whole `submit` of 50 beside that night | 5 s | **6.5 to 10.4 s**, six (`d2321c0f`) | with the variant above, 3.2 to 4.5 s passed from the first upload to the last report. The rest is the client's start, on full cores |
| gate, digest and home page on a restarted node | 5 s | **5.8, 7.2 and 8.6 s** | see below |
| uploads with 6 million stored | within 20% | the same (`b075864e`) | [not repeated](six-million.md) |
| a restart with those | 15 s | 9 to 12 s (`b075864e`) | not repeated |
| deleting 100,000 | 30 s | **36 s** | all three nodes had just started. Warmer ones took 23 s at `b075864e` |
| repair | by bytes | 590 runs or 20 MB a second | [from before](packs.md#the-bars) small files were repaired in groups; not repeated |
| a silent death | 5 s; goal 2 | 0.7 to 0.9 s; 2.7 and 4.2 for the leaders (`ea2edd18`) | [not repeated](small-waits.md#the-second-round) |
| an idle keeper | 1% | **1.6 to 1.7%** (`d2321c0f`); 3.4% just after 8,000 `PUT`s | see below |

**The gate.** This batch's failures differ from run to run, so their rows are all parsed; [the earlier one](large-batches.md#reading-one) had 5% failing. A profiled gate took 4.5 s:
35% was the compiler, 8% the collector, 30% reading rows and 10% counting. The benchmark's gates were slower than that one, and I did not find out why.
A digest reads every member. Meeting the bar with room to spare needs its groups kept in the catalog as verdicts arrive.

**Idle.** Just after a night, the scrubber was a fifth, the survey a seventh, and the compiler and collector 8%. ZooKeeper's threads take 0.35% of a core, and the tick that notices a pause 0.1%.
The scrubber's rate and the limits on silence are promised, so I left them.
