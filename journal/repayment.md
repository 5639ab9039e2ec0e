# Repayment: one sweep bounds a sum for each key

**The problem.** Three questions of the stream processor ask, for each of 1,024 keys, whether one sum over several roles can pass another. They took 53 s. The profile had three quarters of that in moving boxes.
Such a sum is at its bound whenever its key is quiet, so bounds settle a box only when it holds almost none of the key's events. Each split then follows all messages that the timeline leaves open, of whatever key.

**The choice.** Each rise is paid for by the latest falls in its causal past. That is a greedy flow, and needs only "is this fall before this rise?", which one sweep of exact vector clocks answers for all keys.
Both opinions already had such a sweep, for graphs. The checker does the same bookkeeping with its own code, so the proof is one word, and no flow of 400,000 arcs is stored or sent.

| question, 512 processes and 2 million events | before, s | now, s |
| --- | --- | --- |
| `sink_ahead_of_sources` | 24.3 | 0.9 |
| `group_never_exceeds` | 22.3 | 1.5 |
| `sink_ahead_of_state` | 6.1 | 1.6 |

That is the CPU time of engine and checker, by `bench/SuiteCosts.java`, on the run that was profiled. The first column is a cold round, and the second a second round; cold, the three now take 6.3 s.

The edge cache was not looked at until the rule had landed. Its `more_copies_than_leases` had taken 7 s in a cold check, and took 1.2 s warm.

**What it costs.** Where the sweep does not close every case, its work is added to that of the other rules: 171 to 292 M steps on one sum for each chain. In two of the three questions above, a third to a half of what is left is the join's first turn, which fails.

**How it was checked.** `RepaymentTest` asks both opinions about five sums at their greatest value and one above, against brute force, with and without a skew. Of 51 bugs that `CheckerBugsTest` plants in `RepaymentCheck`, 25 are caught, 23 show no harm, 3 are not reached, and none escapes.

**Not built.** A flow for each key on its own events needs the relays between them, which are of no key, and a walk that fails costs the whole window. Paying from the oldest fall would scan less,
but fails where two consumers share a pool: the one that has heard of a new fall takes the old one, which the other needed.
