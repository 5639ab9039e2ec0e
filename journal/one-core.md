# One core: from 9.7 times `zstd -t` to 8.2

**Problem.** Six yardstick runs took 9.7 times `zstd -t`, and the far goal is 8. A profile showed no large part left.
The optimising compiler had 21% of the CPU, the other compiler 4.5%, the collector 3.7%, and no step of a query more
than 7%. A run allocated 660 MB.

**Result.** `bench/one-core.py` on fresh seeds and a quiet AMD EPYC, old (ce9fd23) and new (745d4f3) in turn:

| | seconds | against `zstd -t` | resident MiB | a hard search, seconds |
| --- | --- | --- | --- | --- |
| old | 12.6, 12.4, 11.8, 11.7 | 10.3, 9.6, 9.8, 9.0 | 645 | 9.5 to 9.8 |
| **new** | 10.6, 9.9, 10.1, 10.2 | **8.3, 8.2, 8.2, 8.3** | 755 | 9.6 to 10.0 |

So **the far goal is missed** by 3%, and the gain costs 110 MiB. A warm run fell from about 1.3 s to 1.1. The first
two runs still lose 2.6 s to warming up, and the start takes 0.6. Reports, witnesses included, were the same byte for
byte on eighteen runs, apart from their timings.

## Work that wasn't needed

These were measured together: 12.1 s to 10.5 with the change of collector below, which is in itself worth nothing here.

- The reader already had each event's rank and each receipt's send, and the detector worked both out again, at a cache
  miss apiece. The trace now keeps them.
- "No such message in flight" copied all the run's edges to join its own to them. A frontier now follows two sets.
- An event's process was a scattered read in 4 MB. Events are numbered process by process, so a table of blocks of 256
  answers nearly always, from the cache.
- A sum that contains an earlier query's messages starts from that query's parts, and does not scatter them again.
- Up to three values of an attribute are picked out before all messages are sorted by it, and one sender's messages are
  a range of numbers.
- Step functions are built in one reused buffer: that was 9% of all allocation.

## The compiler

Its log (`-XX:+LogCompilation`) had a surprise at the top: the JDK's quicksort, compiled eleven times, for sorting
intervals. A radix sort of 30 lines took its place. A method with several long loops is compiled
once for each loop that it is caught in, and again whole, so most of the worst became one small method a loop.
What is left is flat: 640 compilations, none over 3%.

Options on that code, side by side on separate cores, median and worst of five:

| options | seconds | worst |
| --- | --- | --- |
| none | 10.45 | 11.39 |
| **B**: `-Xbatch` | 10.51 | 10.88 |
| **L**: no unrolling, vectors, peeling or unswitching of loops | 10.56 | 10.85 |
| **L + B** | **10.08** | 10.50 |
| B with the serial collector | 10.30 | 10.80 |

L + B was the fastest in four rounds of five. It slows neither warm runs nor the search. B is only for `check` on one
core: a node must answer its peers meanwhile. No gain that noise didn't hide: forbidding uncommon traps (it looked
worse), still higher thresholds, still less inlining, earlier C1 for loops, and C1 without call profiles.

My first comparison ran eleven variants at once against the old commit alone, and made the new code look 9% slower.
Neighbours cost that much even on cores of their own, so both sides must run with the same number of them.

## A node's collector

A node holds two or three runs at once, so it has no moment at which nothing is alive. The serial collector copied
every trace and let the old generation fill with dead ones; on virtual machines each page touched for the first time
costs too. One node on one core of a busy machine, with the heap of a 4 GiB one, three uploads open at a time:

| collector | runs | CPU s a run | in the kernel, s | pauses, s | longest, ms | resident MiB |
| --- | --- | --- | --- | --- | --- | --- |
| serial, half the heap young (before) | 18 | 1.78 | 7.8 | 2.3 | 608 | 2,196 |
| serial, 800 MiB young | 18 | 1.58 | 4.4 | 2.9 | 634 | 2,427 |
| parallel, the same | 18 | 1.67 | 5.2 | 4.6 | 785 | 2,873 |
| serial, half the heap young (before) | 30 | 1.70 | 7.6 | 2.0 | 487 | 2,161 |
| serial, capped at 1,400 MiB | 30 | 1.51 | 3.1 | 2.6 | 582 | 1,408 |
| G1 from 1 GiB | 30 | 1.57 | 3.9 | 1.0 | 321 | 1,213 |
| **the same, 1 MiB regions, `GCTimeRatio=4`** | 30 | **1.53** | 2.9 | **0.6** | **205** | **1,260** |

Each row is one trial, so trust the memory and the pauses more than the CPU. The capped heap is as quick but leaves no
room for a large run. I had taken G1 for the wrong collector on one core. But an array of half a region or more is
never copied, and is freed by the first young collection after its death: a typical pause is 5 to 12 ms. `check` uses the same
settings, to have one set; it still finishes under `-Xmx320m`. Without its `System.gc()` between runs it was no faster.

## Uploads

On three new nodes with TLS, AES-GCM took 15.4 of 96 CPU seconds for 18 runs, and 4.2 of the client's 10.7. Its
machine instructions come only with the optimising compiler, which our thresholds kept away. With thresholds of their
own for ciphers ([scheduling.md](scheduling.md)) that is 0.9 and 0.2. SHA-256 of three copies then costs 0.1 s a run, and
nothing else on that path stood out. `submit` starts with a 64 MiB heap, since the JDK's client allocates a buffer for every
record: 7.7 s became 6.7 for 18 runs, in one noisy trial.

## Not done

- The timeline, 9% of a warm run, is the largest step of the queries. Coarser ticks would make it cheap, but loosen the ceiling.
- The witness check and the reason scan all messages, 3% together. They could stop early, but the checker is better left plain.
- A node does not warm itself up before it says that it is ready, so its first six runs cost about twice the later ones.
  That would take a full-size run, some 5 s of CPU at every start.
