# The checker's time, a third try

**Problem.** After [the second try](checker-speed-again.md) the checker still took 22% of a payments run on a node. The aim was a third less, on payments and on Tollgate.

**Result. That was missed.** It takes 0.85 of what it did on payments and 0.73 on Tollgate (0.79 and 0.69 on the seeds that I tuned on), and over 0.9 on four other systems. It has about 1,150 more lines.

## Figures

CPU seconds of the checker's thread for a whole suite, at 2 million events. Old (8125b70f) and new (bd534def) took turns question by question in one warm process, on the same proofs.
The machine had a load of 50 on 32 cores, so use the ratios, which are of each question's best round. Only the first two rows and the last are of seeds that I had not looked at.

| | old | new | ratio | MB kept at the end |
| --- | --- | --- | --- | --- |
| payments | 1.37, 1.56, 2.42 | 1.17, 1.16, 2.20 | 0.85 | 232 to 218 |
| Tollgate | 2.79, 2.17, 1.78 | 2.05, 1.68, 1.31 | 0.73 | 340 to 291 |
| quorum | 2.31, 1.58, 1.46 | 2.30, 1.51, 1.43 | 0.99 | |
| queue | 1.86, 1.61, 1.63 | 1.85, 1.53, 1.54 | 0.95 | |
| fulfilment | 2.57, 2.67, 2.58 | 2.47, 2.47, 2.37 | 0.94 | |
| a chunk store | 2.00, 1.94, 1.89 | 1.90, 1.78, 1.73 | 0.92 | |
| payments at 20,000 events, ms | 26.8, 19.1, 17.5 | 24.4, 15.7, 16.5 | 0.87 | |

The small run's best is 11.4 ms, and a hundredth of the large one's is 10.4. So the checker has next to no fixed cost left to cut.

## What helped

Times are in ms, each pair from one process. The changes came in batches, so I name a question that only this one, or mostly this one, touches.

| change | question | time |
| --- | --- | --- |
| an addend that is a product of locals is multiplied out, with no boxes and no tree to evaluate | `q35`; `bank_total` | 480 to 358; 117 to 80 |
| a name that only gives an aggregate one value is replaced by that variable's values. That was quadratic in the processes | `q44` | 121 to 3 |
| the cases of a proof share the weights and the bounds of the locals that they have in common. Each had cost passes over the run | `q34` | 134 to 31 |
| a self-join that wants a disagreement is not probed if no bucket has two values | `log_matching`; `append_from_one_leader` | 121 to 74; 53 to 34 |
| messages are put in their windows by batches, and direct links are searched from the last place | `backpressure` | 125 to 76 |
| messages are found from the states that pass a test of their ends | `down_is_silent` | 28 to 1 |
| the longest chain follows ranks, with no Lamport times. It is then often the proof's own, whose labels are not made again | `eventual_leader`, which builds it | 47 to 35; but 56 to 63 on the other seed |
| the audit of the order has its cache misses in a loop of their own | `q01`, which pays for it | 67 to 50 |
| a map's table tests its values by batches | `q43` | 44 to 34 |
| a witness finds a map's keys with bits, not by hashing | `q53` | 39 to 27 |
| a half is narrowed only from its new end | `q28` | 46 to 32, and nothing on payments |

## What did not

| tried | found |
| --- | --- |
| binary searches in rounds over a batch, with no branch; or loading their lines first | within the noise on six suites; nothing on two |
| a cheaper hash for buckets | `log_matching` 89 to 108 |
| skipping a trail's receipts at processes that never hear from the one that is sought | `q28` 48 to 46 |
| dating a row against the chains once, for all its members | `q44` 121 to 120 |
| reading an outer name once for a case, not for each member | 4% of one question. It is in bd534def |
| no hints where nothing will be halved, shared loops for a message's ends, and a rest for summaries that drop nothing | 1,039 to 1,036 on payments, all together |
| going straight to windows by direct messages, without the shared ones | `backpressure` 98 to 141 |

**The wrong guess** was that loops which stood out in the profile could be made tighter. Mostly their time moved to the next loop that needed the same memory. What paid was to leave work out, and each such change fits only
some shapes of question, which is why the other systems gained so little. Their time is in narrowing by chains and trails, and in searching maps.

A product that kept two events of one process did not cancel against its twin, and `bank_total` took 286 ms until only the later one was kept.

**Left.** On a gossip of 48 processes, `p.counts[name(q)] > q.own` takes 8 s, nearly all in trails and walks, since the reason for each value has come by a long and random way.
Vector clocks of all 48 would answer that, in 115 MB. The report of a buggy payments run with `--proofs` is still 0.5 GB: those are the witnesses' schedules, in the contract's format.

## False claims

Before this I read the checker's newest rules, and put 85,000 random queries to it against brute force: `for` with fixed messages, boxes, inductions and laws at quiet moments, with 344,000 true and forged claims,
at the usual thresholds and at lowered ones. It confirmed no false claim. Of 976 bugs that were then planted in the classes that I changed most, 20 were not reached, and none escaped.

**Yet my shortcut for disagreements [confirmed false claims](bugs-in-the-checker.md)** from bd534def until ec88d8bc. I had not required that one side of the `!=` reads only the earlier name.
All my near misses for it had one name on each side, and a planted bug can't stand for a condition that was never written. No release had this.
