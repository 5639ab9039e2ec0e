# Two intervals at once: walks first, clocks last

**Problem.** Half of the lease and lag questions ask whether two intervals can hold at once. The textbook answer is a table of
vector clocks: 4.1 GB at full size. The design's trial streamed all 512 columns in 0.15 to 1.0 s, and left the idea of a chain
of walks untried.

## Options

Milliseconds for one query on yardstick runs (512 x 2 million), warm, on one core of a busy machine; three runs each.

| way | `two_leases` | `stale_holder` | `lag_spelled_out` |
| --- | --- | --- | --- |
| a chain of walks, where no two guards may overlap at all | 7 to 13 | does not apply | does not apply |
| streamed clocks, 128 columns, shared when equal (as in commit 5cf08eb) | | 174 to 199 | 187 to 346 |
| ranks, the timeline, and a walk for the few in doubt | | 131 to 187 | 86 to 147 |

The last row's `stale_holder` includes building the timeline, which the suite's sums would otherwise build; they became that
much cheaper. In the profile of six whole checks, pairs fell from 10.9% to 6.4% of the time, and 4.0 of those 6.4 are the
timeline that moved there.

**Chosen: all three, in that order.** The chain is tried whenever both halves of every case have a guard. Walks give up after
one pass's worth of steps, as they must where news travels slowly, and then clocks take over, in shards that are narrowed
until they fit 128 MiB. Both limits count steps, so the witness is the same everywhere. A test runs each way against brute force,
and the clocks against plain vector clocks at every shard size, on slices with cycles too.

## Why only looking back is enough

The papers compare a forward and a backward clock. If intervals are met in the order of their starts, the earlier one's start
can't follow the later one's end, so one test is left: is the earlier end in the past of the later start? For a threshold
(`q.term > p.term`) a side keeps a stack of intervals that no later one beats, and only the latest that scores enough is
tested. For any other relation it keeps the latest interval for each set of values, by key if the relation has an `==`.

## Wrong guesses

- I thought that sharing equal clocks would make streaming nearly free when few events are marked. Merging did fall to a fifth
  of the cost, but the pass itself, with its scattered reads of 2 million events, stayed at about 130 ms a query. The gain had to
  come from not making the pass.
- Testing a new interval before remembering it looked harmless. It gave a wrong `never_held`; see [wrong-verdicts.md](wrong-verdicts.md).

## Later: the sweep went, and the join took its questions

The last commit with the sweep is the parent of `61b48c6c`.

The sweep was a second join, of 1,400 lines with its rules, and the checker had never had one: it confirmed every sweep by joining. So whatever the sweep
proved in full, a join could prove too. Switched off, it was missed by eight of the guard's questions. Three rewritings brought those to the join:

- A spread, `max(…) - min(…) > 5`, asks for a pair. So does an equality of two extremes, as two inequalities.
- A total beside a pair, such as a sum over the run, is first left out. If the rest has no match, that is the proof; if it has one, the total is tested there.
- A count that must be at least 2 needs some member.

To look for losses I wrote 38 more questions about pairs on a yardstick run. The first try lost two verdicts, which led to the equality and to leaving totals out.
Milliseconds of deciding, one try each on a busy machine:

| | sweep | join |
| --- | --- | --- |
| `lag_spelled_out`, a spread | 262 | 96 |
| `periods_diverge`, a spread under a skew | 64 | 53 |
| `two_named_processes_agree` | 5 | 54 |
| `longest_queue_by_far`, now by a pivot | 13 | 132 |
| `queue_product_of_two`: `p.queue * q.queue == 397` | 1,364 | 4,766 |

Intervals can't see that 397 is prime, where the sweep tried each two values once. So an equality of several states is now first tried on the values that they ever have, which takes 36 ms. One that the values
allow and only the order forbids is still slow. A review found two more spellings, a spread beside an `any` (22 s) and a pair beside a condition on all messages (10 s); so a conjunct about pairs is also joined alone. The weakening "some addend is above its least value"
went too: it made a case for each pair, which only the sweep could afford, and without it took all the steps of `holder_behind_majority`.
The same review then found a whole family: a pair beside "no process is paused", or beside `not ended`, took 11 to 18 s instead of 0.1 to 2. The join had split the unrelated
condition's processes until it gave up. It now tries the pair without those. The sweep got this for nothing, from the rule that tries conjuncts alone; I had tested only totals.
