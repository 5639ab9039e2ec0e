# 4.1 against 4.0, on every system

**The bar** was twice the runs an hour on Sluice, the exchange and the edge cache, and 1.5 times on a system that nobody had seen. The goal is 360.

**It is met on the edge cache and the unseen system, and missed on Sluice (1.9). The exchange has 1.8 healthy and 2.2 with bugs.** No system reaches the goal.

## Method

[`cold-checks.sh`](trials/figures-of-4.1/cold-checks.sh) with seed 730101: `54ea5597` and `d87c158ac` in turns, three times, on an otherwise idle AMD EPYC machine of 32 cores. All fifteen runs were checked at once, each cold and on a core of its own.
All 853 answers had the same status and value in all six turns, and were confirmed in full.

The telecom's charging system was written from the manual alone, kept from those who worked on speed, and first checked at full size here. Ride hailing and fulfilment were not profiled either.

| CPU seconds a run | 4.0 | 4.1 | gain of the medians | of the worst turn | runs an hour |
| --- | --- | --- | --- | --- | --- |
| Sluice | 39.0, 37.7, 35.7 | 20.3, 20.2, 24.0 | **1.86** | 1.49 | 177 |
| with bugs | 37.7, 35.7, 36.6 | 19.6, 19.0, 22.0 | **1.87** | 1.66 | 184 |
| the exchange | 56.7, 49.8, 51.3 | 27.6, 27.9, 31.3 | **1.84** | 1.64 | 129 |
| with bugs | 58.0, 56.9, 59.7 | 26.7, 26.1, 27.9 | 2.17 | 2.14 | 135 |
| the edge cache | 74.3, 77.1, 73.6 | 32.5, 27.9, 32.6 | 2.29 | 2.26 | 111 |
| with bugs | 81.6, 80.8, 79.7 | 30.2, 28.0, 32.2 | 2.68 | 2.48 | 119 |
| telecom charging, unseen | 88.6, 83.2, 80.2 | 28.0, 26.8, 31.1 | 2.97 | 2.58 | 129 |
| with bugs | 79.1, 76.3, 81.7 | 28.0, 27.6, 35.0 | 2.82 | 2.33 | 129 |
| ride hailing, held back | 42.4, 37.4, 40.6 | 28.5, 28.0, 31.3 | **1.42** | 1.30 | 126 |
| fulfilment, held back | 20.2, 18.5, 18.1 | 17.3, 17.6, 18.9 | **1.05** | 0.96 | 205 |
| the stream processor | 125.0, 122.8, 125.0 | 57.0, 54.7, 61.1 | 2.19 | 2.05 | 63 |
| the block store | 53.8, 52.3, 52.1 | 36.3, 36.8, 43.1 | 1.42 | 1.21 | 98 |
| the message queue | 17.2, 16.6, 15.8 | 16.1, 15.2, 19.0 | 1.03 | 0.83 | 224 |
| the quorum store | 15.3, 14.0, 13.4 | 13.7, 11.8, 17.1 | 1.02 | 0.78 | 263 |
| payments | 14.6, 10.4, 10.1 | 10.2, 11.5, 13.3 | 0.90 | 0.76 | 313 |

4.1's third turn was slower on all fifteen runs, for no reason that is known. Payments' turns differ by more than its versions do; warm, on [real machines](nodes-or-workers.md), a check costs the same in both.

What each change gains by itself is in [engine-sweep](engine-sweep.md), [checker-sweep](checker-sweep.md), [many-sums](many-sums.md), [work-in-vain](work-in-vain.md) and [bytes-through-a-node](bytes-through-a-node.md). Most of those figures are counts of steps, or seconds that were taken once.

## The guard and the fuzzers

`bench/guard.py --against 54ea5597 --seed 5207` lost nothing on its 17 workloads, once [a simulator's own bug](bugs/healthy-quorum-store-ignores-a-newer-reply.md) was mended.
**One question got much dearer:** the corpus's `square_of_busy` takes 10,900 million steps, from 930. By reading, only a short walk now comes before the windows, and the full one that finds its witness comes after them. With a budget of 3,000 million it still holds, after 2,100.

The reference's four fuzzers agreed 112,500 times and never differed, on twelve seeds from 8811000. A third of that had the windows first.

## What stands in the way

1. **The gain is all in hard peaks.** The four systems that took about 20 s or less gained nothing. Their profiles are flat: in payments' no method has over 2%.
2. **A cold check pays 2.6 s for reading JSON and 2.8 s for the compiler,** which is over half of the goal's 10 s before any question.
3. **The cheap questions** take 0.06 to 0.14 s each when warm, against a [counted least](suite-floor.md) of 0.01. Each builds and scans its own tables, once in the engine and once in the checker.
4. **Sums are 30% of Sluice.** A sweep of clocks costs 80 ns an event even with one column.
5. **Some peaks are not swept:** those with weights above 8, the greatest of several counts, and sinks that are never heard. A swept one still takes the checker 1.3 to 3 s, against 0.5.

## An independent attempt at a wrong verdict

It found none in 17,600 verdicts, which it held against a brute force of its own on 350 runs, and against 4.0 on wider ones. Most had the windows forced first. All 18,500 forged claims were refused.
It found two peaks that were lost at a stated budget, of which [one is fixed](bugs/sweep-of-long-lived-cases.md) and [one is open](bugs/checker-loses-a-weighted-count.md), and [a changed key](bugs/default-key-differs-from-4-0.md).
It reached the sweep over a peak's many sums only four times, and tried no values near 2^63.
