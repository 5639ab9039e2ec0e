# Start-up, memory and the JVM's settings

**The bar:** `cutcheck check` on six yardstick runs (512 processes, 2 million events, 32 queries), on one core, takes at
most 15 times as long as `zstd -t` on the same files, start-up included, in at most 1 GiB of resident memory.

With the JVM's defaults the first version that ran took about 15 times as long, in 1.38 GB. `-XX:+CITime` and the collector's log
said why: the optimising compiler was busy for 12.6 of 21 seconds (sharing the core, so about 6 s of CPU), and the heap
grew although each run fits in 400 MiB.

## Options

`bench/one-core.py`, six fresh seeds, on a quiet 32-core AMD EPYC with the 16 variants side by side on separate cores. Each
figure is the median, and the worst, of six timings. `zstd -t` took 1.3 s.

| options | seconds | worst | resident MiB |
| --- | --- | --- | --- |
| defaults (on one core, the serial collector) | 20.0 | 22.0 | 1,380 |
| G1, 768 MiB to begin with | 20.2 | 26.3 | 1,300 to 2,340 |
| parallel collector, the same, collecting between runs | 20.2 | 25.6 | 1,460 |
| **S**: serial, `-Xms768m -Xmn400m`, huge pages, `System.gc()` between runs | 19.3 | 24.1 | 645 |
| S without `System.gc()` | 19.9 | 24.4 | 1,510 |
| S without huge pages | 20.0 | 25.0 | 640 |
| S with a 560 MiB young generation | 19.3 | 23.1 | 800 |
| **S + T**: about ten times the calls before C2 compiles a method | **16.5** | 18.6 | **635** |
| S + `-Xbatch` | 19.6 | 22.5 | 645 |
| S + T + `-Xbatch` | 16.2 | 19.2 | 640 |
| S + C1 only | 18.2 | 20.9 | 590 |
| S + less inlining | 17.6 | 20.9 | 630 |
| S + fewer loop optimisations | 19.6 | 22.3 | 645 |
| S + AOT cache with profiles | 18.5 | 20.4 | 640 |
| S + T + AOT cache | 17.0 | 22.3 | 635 |
| S + T + AOT cache + less inlining + fewer loop optimisations | 16.5 | 19.0 | 610 |

**Chosen: S + T**, with the collector left to the JVM, which takes the serial one on a small machine and G1 on a large one.
Heap settings of the user's own switch all of ours off.

- The memory is won by one line. Given room, the serial collector grows the old generation rather than collect it, so six
  runs' dead traces pile up. Between two runs nothing is alive and a full collection costs next to nothing.
- The time is won by compiling less. Hundreds of lukewarm methods were going through C2 for nothing.
- I expected the collector and huge pages to matter most. They are within the noise: a trace is a few large primitive
  arrays. I also expected C1 alone to be hopeless, and it beat the defaults.
- On more cores T makes no difference that a busy machine can show: 5.8 to 7.6 s with it and 4.8 to 7.1 s without on six
  cores, 8.6 to 10.4 s and 9.6 to 10.5 s on two. There the runs overlap, so the heap grows to 2.5 GB unless it is capped;
  under `-Xmx768m` or `-Xmx400m` they take turns and all finish.
- `MaxRAMPercentage=70` on a 125 GB machine silently turned compressed pointers off, and the class archive with them. Hence
  the explicit `UseCompressedOops`, which caps the default heap at 32 GiB.

A second round, on later and faster code, again six timings each on a quiet machine with `zstd -t` at 1.3 s:

| options | seconds |
| --- | --- |
| S + T | 14.0 (13.7 to 15.0) |
| **S + T + I**: `FreqInlineSize=100`, `MaxInlineLevel=6`, `InlineSmallCode=1000` | **12.8** (12.6 to 13.9) |
| S + T + I + fewer loop optimisations | 13.2 |
| S + T + I + `-Xbatch` | 12.9 |
| C1 only | 14.1, and warm runs 30% slower |
| C2 only for the log reader | no gain |

So I is on too: it slowed neither warm runs nor the search. That is 9.8 times `zstd -t`, under the bar of 15 and short of
the far goal of 8. [one-core.md](one-core.md) goes on from here, and changes the collector.

## Start-up

CPU seconds for a seven-event run on one core of a busy machine, median and worst of seven, taken in turn:

| classes from | seconds | worst | to make it |
| --- | --- | --- | --- |
| the jar | 0.95 | 1.22 | |
| JDK 25's AOT cache | 0.70 | 0.82 | 3.6 s, 26 MB |
| the same without class linking | 0.77 | 0.85 | 3.4 s, 21 MB |
| a static class archive | 0.67 | 0.79 | 23 MB |
| **a dynamic class archive** | **0.66** | 0.77 | 2.1 s, 9 MB |

The AOT cache (commit 77d1060) lost: it starts no faster, its profiles add nothing once T is on, and it holds machine code,
which is a risk when a build is copied to other machines. Of what is left, 0.28 s is picocli, whose Java 5 class files
neither kind of archive made at exit would take. Only the subcommand that is named is registered, and reports are written
and read as token streams, so Jackson's data binding never starts.

## The launcher

A build is named by a checksum of its sources (11 ms for the whole tree), is made from a copy of them, and never changes
afterwards. Comparing modification times would save a few milliseconds, but is fooled by a restored file and rebuilds every
copied tree. Building in place would pull jars from under running nodes, and race with `mvn verify`. Every build is a
clean one, 10 to 20 s, since an incremental one would bring the modification times back.
