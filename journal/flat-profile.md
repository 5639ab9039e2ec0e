# The flat profile: what is left between 1.3 and 1.6

**The problem.** Engine and checker together were 1.26 times as fast as 3.1 over six suites, where the bar is 1.6, and no faster on payments, where it is 1.4. Some small changes helped. **Both bars are still missed.**

## Whole suites

This is CPU time by `bench/SuiteCosts.java`, at 512 processes and 2 million events, on a seed that nothing was tuned on. 3.1 and this code took three turns each. A turn adds up each question's best of four rounds in one JVM.
The machine had up to twice as much work as cores, so only differences above about 15% are real. Both versions gave each question the same status.

| suite | 3.1, s | now, s | times as fast, by medians | the first round alone | with bugs | 100,000 events |
| --- | --- | --- | --- | --- | --- | --- |
| payments | 3.6, 4.3, 3.0 | 3.3, 3.0, 2.6 | **1.23** | 1.16 | 1.12 | 1.04 |
| Tollgate | 5.2, 4.8, 5.0 | 5.1, 5.0, 4.4 | 1.01 | 0.92 | 0.98 | 0.97 |
| the ledger | 8.7, 10.1, 7.2 | 3.4, 2.9, 3.0 | 2.88 | 1.81 | 1.50 | 1.47 |
| fulfilment | 11.0, 9.0, 9.7 | 7.8, 7.6, 8.4 | 1.25 | 1.03 | 1.17 | 1.04 |
| message queue | 8.1, 7.8, 7.2 | 7.5, 6.4, 6.5 | 1.19 | 0.96 | 1.18 | 1.09 |
| quorum store | 4.8, 5.0, 4.9 | 4.8, 4.8, 4.3 | 1.02 | 1.01 | 1.11 | 0.96 |
| geometric mean | | | **1.33** | 1.12 | 1.17 | 1.08 |

The runs with bugs had two rounds, and were used in [earlier tuning](bands-and-turns.md). The small ones had six. That entry's figures for the message queue left one of this version's questions out, as it was `invalid` in 3.1's spelling. Here each version has its own spelling.

No change here was made for the edge cache. Its 56 questions that 3.1 can read took 75.6 s there, with four `incomplete`, and 42.5 s now, with none: 1.78 times as fast.
That is one cold round of each, side by side. Most of the gain is the windows', which were tuned on it.

## What each change gains

Steps are in millions, engine + checker.

| change | engine; checker | question | before | after |
| --- | --- | --- | --- | --- |
| a counter is bounded at the send | `SenderBounds`; `CountersAtSends` | payments, `msg_term_le_sender` | 29 + 40, 164 ms | 8 + 15, 44 ms |
| a flow matches equal amounts first | `CausalFlow` | payments, `credits_le_committed` | 40 + 23, 272 ms | 22 + 22, 168 ms |
| a band that passes most rows is given up | `BandScan` | payments, `committed_on_quorum` | 30 + 36 | 24 + 36 |
| turns stop where most rows overlap | `Turns` | payments, `conflicting_prepares` | 8 | 5 |
| events are cut at a variable that jumps about | `TableBuilder`; `LoopNest` | the longest gap between 1,500 unordered values | `incomplete` | 9 + 36 |
| two past states are tried before three | `JoinChecker` | Raft's leader completeness on 2 million events, fourth disjunct | 71 + 1,692 | 71 + 57 |
| and extremes at one cut are remembered | `RememberedExtreme` | the whole question | 217 + 3,382, not confirmed | 217 + 151, confirmed |

Passes over timestamps, schedules and a query's warnings were trimmed too. Each gained less than the noise.

## What stands in the way

One pass over 2 million events takes 10 to 20 ms here, and a payments run reads about 35 million rows in all its questions, twice. At 10 ns a row that is 0.7 s, against 2.4 s. No method has over 2% of that.
Of 25.7 s for the six suites, before these changes:

| share | work |
| --- | --- |
| 9% | the engine's tables |
| 8% | hashing, in both |
| 7% | laws, in both |
| 7% | flows, and their checks |
| 5% | setting up a skew |
| 5% | timelines, longest chains and the building of group clocks |
| 3% | reasons |

The rest is the joins' own loops. A payments run allocates 1.7 GB, in which no site has over 7%; clearing and copying large arrays is 6% of the time.

- **Order by claims and one sweep was not built.** A sweep of exact clocks costs each opinion about 0.2 s a question, as [repayment](repayment.md) measures it. Group clocks cost both together 0.15 s for all of payments, once.
  They also narrow ranges, which a claim can't. One sweep for a whole suite would make a question wait for the others, so group clocks and trails stay.
- **A flow's certificate** costs the checker 20 to 60 ms a question, so checking it more directly would gain 1 to 2%. Not built.
- **Laws as weights on events** would gain Tollgate up to 15%, and needs a second way to bind sums in both opinions. Not built, and neither is the engine's join order by counted steps.

## Wrong guesses

- The JVM's options gain nothing that the noise lets one see: more inlining, larger regions, compact headers, no safe points in counted loops, AVX2, less unrolling. The parallel collector with compact headers was 7% quicker in one trial.
- Matching equal amounts of any size took falls from other rises, and the flow then failed on 43 of 100 random sums. Only an amount that is large for its distance is matched.
- Raft's inner maximum did not halve too deeply. It was asked 200,000 times and more about a few thousand terms.
- The fuzzing that was to reach the engine's pieces had too few pairs, and a first longer run had one worker, whom the query then names. `LongJoinsTest` now catches a bug planted in the pieces, and one in the checker's nearest member.

The ledger's write skew as a `count` over four loops is `invalid` because that count could pass 64 bits, going by the number of messages. The error says so, and `any` has no such limit.

## Next, in order

1. Laws with an addend for each key take about 280 ns a row in each opinion. That is a fifth of Tollgate.
2. A skew on fine timestamps costs the ledger 0.6 s, of which 0.1 s links the ticks for a few walks.
3. Tables and hash indexes that several questions of a suite build alike.
4. The join's first turn on a sum for each key, and the reason of a percentile.
