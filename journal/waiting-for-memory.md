# Waiting for memory, and costs that only some seeds show

**Problem.** Deciding was 23% of a warm node's time on payments, and was to lose a third. No method had over 4% of it.

**Result: the aim is missed, except on the payments seeds whose flow used to fail.** Figures are milliseconds of one thread's CPU, for deciding alone, at 2 million events. Both builds ran in one
process and took turns. The machine had a load of 50 to 100 on 32 cores, and a question that had not changed differed by up to 40%.

| other seeds than I tuned on, three rounds | `8125b70f` | about `9e6119e9` | best of each question |
| --- | --- | --- | --- |
| payments | 1,690, 1,388, 1,886 | 1,448, 1,152, 1,512 | 1.21 times |
| Tollgate | 2,056, 1,817, 2,195 | 1,696, 1,559, 1,793 | 1.20 |
| the queue | 2,918, 2,356, 2,144 | 2,856, 2,241, 1,978 | 1.06 |
| the quorum store | 1,947, 1,889, 1,830 | 1,889, 1,787, 1,831 | 1.00 |
| fulfilment | 3,777, 3,958, 3,938 | 3,625, 3,513, 3,547 | 1.06 |

I tuned on the first two suites, and the other three show how little of that carries over. The changes added about 570 lines, where the engine was not to grow.

## What was kept

I had blamed garbage: a suite allocates over a gigabyte. But large arrays cost 43 ms a gigabyte here and small objects 300, while one miss of the last cache costs 148 ns.
`bank_total` took 2.4 µs a key, and the profile had much of that in loads that wait for each other. Rows with several changes were not timed apart.

| change | question | before | after |
| --- | --- | --- | --- |
| a loop fetches 64 keys' entries side by side; a key's number in another map comes from a table; a summed entry needs no test of presence | `bank_total` | 174 | 101 |
| the same, and neighbouring keys share a watermark's crossing | `q35` | 379 | 257 |
| a law stops looking for a message between pairs that never have one | `bank_total` | 86 | 65 |
| a walk first follows the last receipts | `q35` | 348 | 315 |
| a skew's ticks answer before any walk, and its edges are made only when needed | `lease_exclusive` | 83 | 17 |
| messages are found from the states of their sender or receiver | `down_is_silent` | 19 | 1 |
| a case's sum starts from the totals of the case before | `q34` | 96 | 69 |
| the run's own sweep follows no edges | `q59` | 75 | 47 |
| destinations and timestamps are read with no call for each | `backpressure`; `clock_sanity` | 74; 28 | 60; 21 |
| a window that was just split is not narrowed again | six joins | 399 | 385 |

## Found by asking more seeds

Both came after the first table, and each was timed once.

- On three of six payments seeds the [causal flow](deciding-less.md#counters) gave up in its trial on the run's first sixteenth. That needed 120,000 to 780,000 visits of its 250,000, while every whole run needed about
  half of its own. The trial now gets half a pass. `credits_le_committed` went from 458, 459 and 580 to 143, 125 and 189, and those suites gained 1.25 to 1.40 times. A gauge on which the flow fails pays 4.7 million more steps.
- The table's entry for an early disjunct's intervals ran the search for a true cut instead. On three of five Tollgate seeds that sliced the whole run for `q60`, at about 120 ms of the profile. It now does what
  its name says: `q60` takes 67 million steps for 93, and four cheap questions of other suites take 10 to 27 million more.

The first is one line, and gains more on its seeds than all the rest together. I should have compared seeds before reading any profile.

## What gained nothing

None is kept.

| tried | result |
| --- | --- |
| a scan of a map's entries with no branch | slower: 136 against 100 in the profile |
| a cluster's clocks in the order of ranks | 8 ms of 128, for 57 MB more garbage |
| those clocks without their upper bounds | twice the steps for `leader_completeness` |
| a sweep's unused links lead to their own place | nothing |
| splits whose last level is full; splitting one side for longer | 23% fewer steps to 23% more, by the question |
| a rise takes an old fall before it searches | up to a quarter fewer steps, but with a small reserve one seed failed |
| short searches keep to the processes of the sum | nothing |
| tables that grow by their progress; direct places for close keys; whole columns copied at once | 0.99 to 1.00 times, all three together |

## Two bugs

**Steps depended on a cache.** A frontier leapt along the timeline if an earlier question had left one. It finds the same cut either way, but where there is none it gets stuck elsewhere, and elimination is charged
for the way there. One of 1,500 mutated questions took other steps alone than in its suite, which at a rule's limit could change a plan. Such a frontier now asks for the timeline after a 32nd of the run.
Those questions, on seven buggy runs of 60,000 to 120,000 events, all had the status that `5939ae0c` gives. Another 2,100 then agreed alone, in their suite and on four threads.

**Mine, which the tests caught.** `dst(m)` is the name of a receiver, which a lost message has too. Finding messages from their receivers' states dropped those. The full-size and mid-sized suites did not show it; brute force did at once.

## Small runs

A warm payments run of 20,000 events is 1.34 to 1.36 times as fast as in `5939ae0c`, so **the bar of 2 is missed**. Of 94 ms, reading had 19, the checker 30, deciding 36, fitting 4 and witnesses 3. Outside the reader and the checker
no method had over 0.7. Short columns are now shared between questions, and the middle of a run is found only when a law needs it; the profile put those at under 1 ms together.

## Long runs

Seconds of a one-core node's CPU, with a heap of 9,600 MiB and every verdict confirmed. The short runs of the first trial had other seeds, and came only before the long one.

| | engine | 2 million events | 20 million | ratio to their mean |
| --- | --- | --- | --- | --- |
| payments, seed 5 | about `9e6119e9` | 5.4, 7.0, 8.2, 5.0 | 48.5 | 7.6 |
| | `442f9ed1` | 5.2, 4.0 | 53.8 | 11.7 |
| payments, seed 48211 | `442f9ed1` | 4.0, 3.7 | 36.7 | 9.5 |
| Tollgate, seed 5 | about `9e6119e9` | 7.7, 6.7, 6.8 | 69.8 | 9.9 |
| | `442f9ed1` | 6.9, 8.5 | 99.1 | **12.9** |

So Tollgate met the bar of 12 once and missed it once. Its dearest questions took the same steps in both trials and the checker no more, so I take the difference for the machine's. A node's first long run also
touches 7 GiB of new heap, which seed 48211 was spared. There `fault_budget` took 454 million steps and 7.7 s, against 2 million on a short run of another seed; I did not find out why.

At 2 million events a one-core `check` has 1,113 and 1,110 MiB resident for payments, against 1,328 and 1,316 in `5939ae0c`; and 1,403 and 1,432 for Tollgate, against 1,637.
