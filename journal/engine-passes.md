# The engine's passes, and long runs

**Problem.** Ten times the events took 38 times as long, and deciding cost about ten times its floor. The aims were 20 million events in
12 times the time of 2 million, and a third of the engine's time.

Figures are milliseconds of one thread's CPU, for deciding alone, on runs of 512 processes and 2 million events with a node's JVM options.
Both builds ran in one process, in class loaders of their own, and took turns question by question. The machine had a load of 35 to 65 on
32 cores, and a question that had not changed differed by up to 20%. Separate processes differed by more than most changes gain.

## Long runs

I expected a quadratic operator. It was a constant: the clusters' clocks could have 32 million entries, so at 20 million events the shards of five
got none. Those fell back on the timeline, which was blind for about 200,000 ticks, and halving then tried five processes' states against each other.
Clocks, formulas and groups of messages now get memory in proportion to the run.

| payments, 20 million events, seed 5 | steps before | after |
| --- | --- | --- |
| `committed_on_quorum` | 3,723 million | 112 million |
| `majority_down` | 20,253 million | 2.6 million |

Tollgate then ran out of a heap of 9.3 GiB, since every map's index stayed for the rest of the suite. The large indexes are now soft references, on both
sides. A cap would have made short runs build them twice. They are charged to no question, so no verdict depends on the collector.

On a node, ten times the events then took 7.8 and 10.8 times as long. That is one trial, and its short runs were
not fully warm, which flatters it. Tollgate's `q37` takes 250 million steps there, against 0.2 million on a short run of another seed; I did not find out why.

The timeline is still one chain, and still blunt wherever that is cut off from the rest. Without clusters the same cliff would show.

## What was kept

| change | question | before | after |
| --- | --- | --- | --- |
| a member of an aggregate is bounded by the last 16 receipts, not the last one: a quorum's answer rests on several | `acked_but_not_stored` | 1,477 | 193 |
| the same | `phantom_record` | 415 | 186 |
| and by those before the last one's send, up to three hops, once many cases have had to split the cuts | `commit_past_the_watermark` | 947 | 107 |
| the same | `shipped_before_picked` | 302 | 108 |
| "is one of these" is tested on an entry's changes, not on the interval of their codes | Tollgate's `q14` | 314 | 142 |
| a sum for each of many processes meets the timeline's ceiling before it costs a pass | `broker_flooded` | 1,499 | 133 |
| a long move leaps to a cut of the timeline; a counter needs no sliding window for its ceiling | `q34` | 407 | 131 |
| the greedy scheduler follows its plan, and runs ahead only where that would turn true | `certain_outage` | 153 | 48 |
| a true cut is first sought along a schedule, and only then by a slice; with the last | `q60` | 335 | 132 |
| sweeps over edges that are numbered by rank, a slab at a time | `q02`, which builds a timeline | 114 | 60 |
| the timeline of a small skew comes from the run's own messages | `q10`, likewise | 220 | 132 |
| that of one schedule is its ranks | `surely_two_workers_one_job` | 696 | 298 |

| a whole suite, `d1170e78` against the engine of this entry | before | after | best of each question |
| --- | --- | --- | --- |
| payments, a new seed | 2,863, 2,377, 1,674 | 2,331, 1,943, 1,377 | 1.21 times |
| Tollgate, a new seed | 5,643, 4,996, 3,597 | 4,005, 3,885, 2,766 | 1.30 |
| the queue | 7,530, 6,446, 5,767 | 4,717, 3,926, 3,427 | 1.69 |
| the quorum store | 5,709, 3,853, 3,825 | 3,391, 2,317, 2,447 | 1.63 |
| fulfilment | 7,781, 7,205, 7,989 | 5,417, 4,714, 5,180 | 1.52 |

So **the aim of a third is missed**. These include the normal forms, and the last three are the runs that I tuned on. A one-core `check` of payments is as large as that of
`5939ae0c`, at 1,236 MiB resident against 1,231, but **one of Tollgate has grown**, from 1,637 to 1,714. I did not find out which side's that is.

Every large gain came from work that was left out, and hardly any from doing the same work faster.

## What did little or nothing

| tried | result |
| --- | --- |
| a sweep alone: by events; without branches; touching each slab first; renumbered by rank | 20, 15, 9.5 and 1.9, but renumbering costs 10, and going back 2.5 |
| renumbering in the engine, process by process | 50, not 10: under a skew no two stores share a line. Slabs of 65,536 ranks made it about 25 |
| an index of ticks, searches without branches, a remembered slot for each hot key, a bitmap of labels, fields a batch at a time, unrolled clocks | 1.04 to 1.2 times on the dearest joins, all together. Kept; I did not time them one by one |
| a join's first table in order of time | up to 30% off some, and 25% more for `msg_term_le_sender`. Not kept |
| fewer objects in writing out and induction | `q35` from 837 to 763. It allocates 1.1 GB, of which no place has over 11% |
| [short augmenting paths](trials/nearby-flow/NearbyFlow.java) before the pseudoflow | they cancel 90 to 99.8% of the surplus where one counter follows another. But the rest is what takes the time: `q17` 297 to 190, `credits_le_committed` 305 to 707. Not kept |
| stopping the pseudoflow once the surplus is below the bound | 2% of its steps. Highest labels go first, so the surplus falls late. Kept |
| other sizes of windows for flows | within 25%, either way. Without sliding they take 1.2 to 2 times as long |
| compiling methods with few calls and long loops sooner | nothing; 2% of the samples were in unoptimised code |

## What is left

Payments has no part over a sixth: a law written out key by key, the clusters' clocks, one timeline, the order under a skew, a sparse flow and the quorum's halving.
A third of its time would take laws that are never written out, and a flow for counters that needs no network. A flow over a whole run still costs 300 to 400 ns an event.

A run of 20,000 events costs the engine about 1.1 ms a question, and makes no large array. A fifth of that chooses the order of a join, and 8% translated each query
three times, which is now done once. There are still two front ends and four step functions.
