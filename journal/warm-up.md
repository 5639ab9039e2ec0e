# Warm-up and memory, after the joins were rewritten

**Problem.** Eight payments runs in one process took 3 to 4 GiB, against a bar of 1.5. And a first run costs about twice a later one,
so halving the warm time would not halve `payments.py score`, which starts a process for each run. The launcher had 30 flags, most of them
[chosen](start-up-and-memory.md) for [1.0](one-core.md), and the design's trials pointed to an AOT cache and to fewer flags.

The JVM's log of one first run, of 28 s on a busy core: the optimising compiler made 1,840 compilations in 8.1 s, 418 of them in the middle of a
loop, and the quick one 5,400 in 2.3 s. No method had more than 0.2 s of that. The new joins did not make this smaller, as I had hoped
they would: an evaluator that works on batches has many loops, and each is compiled by itself.

In all tables the variants ran side by side, a core each, on an otherwise idle machine. They share its caches, which slows them all, so compare only within a table.

## Do the flags still earn their place?

Seconds for one healthy run, in three rounds, with the serial collector and an AOT cache:

| flags | seconds |
| --- | --- |
| all | 27.9, 30.8, 24.6 |
| without the four thresholds | 24.4, 27.5, 25.0 |
| without the three on inlining, and the thresholds | 32.8, 39.6, 34.0 |
| without the four on loops | 28.4, 30.0, 27.4 |
| without `-Xbatch` | 35.7, 26.1, 24.0 |
| with none of those | 41.8, 40.4, 37.9 |

The limits on inlining are worth a quarter. Those on loops gained 7 to 9% on payments in a later set, and nothing on Tollgate. This table shows no gain
from the thresholds or from `-Xbatch`, but it had the cache's profiles, which stand in for thresholds, and I did not repeat it without them. So **no flag was
dropped**. The design measured 4 to 7% less CPU for a warm node without the eleven, for 5 s more at first. That is now 12 s more, and a node's
first checks decide the waits in a rolling restart.

## What did not help

Three runs in one process, the mean of six processes each:

| | first run | third run | resident MiB |
| --- | --- | --- | --- |
| **the serial collector, and the class archive** | 29.9 | 14.9 | 1,228 |
| A: the same without speculative traps | 30.9 | 16.2 | 1,256 |
| A, and thresholds three times as high | 31.5 | 16.2 | 1,262 |
| A, and still less inlining | 31.1 | 16.9 | 1,230 |
| A, without escape analysis or loop predicates | 30.4 | 16.0 | 1,237 |
| A, without profiles of branches | 30.7 | 16.6 | 1,260 |
| A, without any profiles | 34.0 | 19.9 | 1,215 |
| A, and an AOT cache trained on 36 questions about a generated run | 30.5 | 15.5 | 1,255 |
| A, and an AOT cache trained on a small payments run | 27.3 | 15.7 | 1,278 |
| A, with G1 | 32.6 | 15.7 | 2,259 |
| only the quick compiler | 27.0 | 20.1 | 1,247 |

**The AOT cache lost again** (`48ebcd85`, removed by the next commit). I wrote a training suite with a question of each common form, on a run with maps, skew and
two-phase commit, expecting most of the 12% that the design's trial got by training on payments itself. It got 1%. Why the profiles carry over so badly I did not find out.
Training on payments would be training on the benchmark.

## One run on one core

| mean of three | healthy | with bugs | Tollgate |
| --- | --- | --- | --- |
| both compilers | 31.1 | 25.2 | 44.2 |
| only the quick one | 28.2 | 22.5 | 42.5 |
| **the same, inlining methods of up to 80 bytes** | **27.0** | **20.8** | **42.0** |
| both, with that inlining | 33.2 | 25.3 | 45.9 |
| the optimising one kept from the packages that write formulas out | 30.8 | 25.4 | 55.9 |
| the optimising one only for reading, flows and the search | 79.6 | 74.7 | 81.7 |

So a `check` of **one run on one core**, with no `--budget`, now uses only the quick compiler. It gains 13 to 17% on payments and 5% on Tollgate. It is worth nothing
to a node, or from the second run on: warm, that code is a third slower. The ten hard sums and a short search took no longer for it, in one noisy trial each.
A limit of 160 bytes doubled the time, in one trial. I did not look into the last row; the JDK's own collections were among what it left out.

## A second look: several cores, and which flags go

Eight cores were only three times as fast as one, and nobody knew why. The questions' own times gave it away: they added up to 34 s on eight cores and to
16 on one. Code that the quick compiler makes for profiling counts every branch in memory that all threads share. Starting the optimising compiler sooner,
as two flags did, only shortened that stage. The cure is the one that a single core already had.

Medians of six, side by side on an idle machine, with the engine of `2da0e4fb`:

| one payments run, seconds | both compilers | only the quick one: G1 | parallel collector | serial |
| --- | --- | --- | --- | --- |
| two cores | 17.1 | 9.6 | 9.1 | 9.7 |
| eight cores | 6.8 | 4.7 | 4.6 | 5.0 |

| one core, only the quick compiler | seconds |
| --- | --- |
| as it was | 17.7 |
| waiting for the compiler (`-Xbatch`), and loops compiled after 4,000 turns instead of 60,000 | 16.1 |
| and a class archive trained on a question of each form | 15.7 |
| and an AOT cache without profiles in its place | 16.1 |
| the archive, without the extra inlining | 17.5 |
| the archive, with a young generation of 48 MiB | 16.0 |

The cache and the archive can't be told apart there. On a run of 10,000 events they took 2.3 and 2.5 s against 2.9, so the cache is back, without profiles.

**Up to six runs now get only the quick compiler.** Five payments runs took 67 s with it and 65 with both, six yardstick runs 24.5 and 26.4, and eight payments runs
on four cores 33.7 and 35.0. The price is paid by a long search on a few runs, unless `--budget` announces it.

**Six flags went.** Without the four on loops, five runs took 2 s longer and each later run 0.4 s less. The two that scaled thresholds on several cores made no difference (34.5 against 35.0).
The four thresholds stay on one core, where they save 2 to 5 s, and the limits on inlining stay. Four thresholds for the quick compiler came in.

**What failed: three tiers.** With an AOT cache, HotSpot starts the methods that it saw in training on code that only counts calls, and profiles them after a delay that can be set.
That should give quick code for most methods and optimised code for the hot few. It cut the optimising compiler's time from 8 s to 3, once I had found that loops ignore the delay.
But four runs took 54.2 s against 55.6, and the last of them 10.6 against 9.4. There are no hot few: a thousand methods are each a little warm.
Fewer passes of loop optimisation saved about a seventh of the compiler's time in one noisy trial, which is 2% of eight runs, and I left it.

With the final engine, `26b0a420`, eight runs took 70, 69 and 72 s with both compilers, and 71, 72 and 74 with the quick one, so the two still meet at about seven runs. With the four limits on loops back,
fewer passes and no elimination of range checks, they took 66, 68 and 69. That is 4% for six flags, all of it in the first two runs, and they stay out.

## Memory

The trace takes 200 MiB, its caches raise that to 690, and a check allocates 3.6 GB. G1 grows the heap for each large array rather than collect, up to its maximum, so
fixing the young generation at 64 to 256 MiB still left 1.9 to 2.5 GiB after three runs. The serial collector also grows its old generation rather than
collect it: 1.5 to 1.9 GiB. What bounds it is asking. `HeapTrimmer` collects between two questions once the heap holds 1,000 MiB, or half as much again as was alive the last time.
That is one more collection in a payments run, of about 0.1 s, and gives 1.2 to 1.3 GiB; Tollgate takes 1.5 to 1.8. It applies to a `check` on one thread. The caches themselves are no smaller.
