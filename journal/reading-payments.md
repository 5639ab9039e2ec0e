# Reading a payments run: maps, less memory, and several threads

**Problem.** A payments run is 561 MB of JSON, three times the yardstick's, with 1.9 million messages, 10.3 million
fields, 4.4 million changes to variables and 2.8 million to maps. Reading may take about 6 of the 40 times `zstd -t`
that a whole check has. The first reader that knew maps (0f02fd2) took 2.7 s of CPU when warm, allocated 852 MB, and
used one thread. [reading-logs.md](reading-logs.md) has the design that it started from.

**Result.** `bench/reading.py` on fresh seeds and a quiet AMD EPYC: a new process each time, with 1.0 (d6bdd11) and 2.0
(206521d) in turn. Each figure is the median of three; there were three such rounds.

| run | cores | reader | seconds to read | against `zstd -t` | resident MiB |
| --- | --- | --- | --- | --- | --- |
| payments | 1 | 2.0 | 3.00, 3.22, 3.24 (worst 3.49) | **5.4, 5.5, 5.7** | 536 |
| payments | 8 | 2.0 | 1.07, 1.13, 1.20 (worst 1.30) | 2.0, 2.0, 2.2 | 783 |
| payments without maps | 1 | 1.0 | 2.15, 2.17, 2.32 | 5.0, 4.9, 5.0 | 735 |
| | | 2.0 | 2.32, 2.40, 2.31 | 5.4, 5.3, 5.3 | **410** |
| yardstick | 1 | 1.0 | 0.92, 0.92, 0.91 | 4.5, 4.5, 4.4 | 268 |
| | | 2.0 | 1.24, 1.31, 1.26 | 6.0, 6.1, 6.1 | 233 |

Starting the JVM adds another 0.55 s on one core. There are **two misses**:

- **The yardstick is read more slowly than by 1.0**: by 0.35 s in a new process, and by about a fifth when warm. 1.0 skipped
  `ts`, which is now parsed and kept; values are coded and decoded once more, to save memory; and there are 30% more
  methods to compile. A straight path for short integers, and reusing a clock's first eight digits, gained nothing.
- **Eight cores read 2.8 times as fast as one**, not 4. A warm JVM gets about 6 (1.8 s to 0.3); the rest is compiling.

## Only changes are kept

A process's first assignment to a variable is kept, because warnings need to know who never sets it. Later ones are kept
only if they change the value, and so are a map's. paysim's `fullstate` style is 1.5 GB of text, and gives a trace of the
same size as the plain style. A map's `null` becomes one removal for each key present, which costs no more than adding
them did, and spares every reader of the trace a special case.

Whether `null` is legal depends on the whole run, since a later log may make the name a map. So it is judged after the
last log, and blamed on its first line.

## Timestamps

Nanoseconds since 1970 don't fit a double, and a `BigDecimal` an event would be 80 MB. A timestamp is kept as its floor
and 18 decimal places, the latter only if some event has any; the few that need more are `BigDecimal`s. `1e999999999` is
a legal `ts`, and adding a skew to it would take a billion digits. So the floor is computed from the text, and a run with
a `ts` of over 2,000 digits refuses a skew.

## The fast parser

Its graph had a path for each sequence of names in a `set`, so that no path could repeat a name. A sample of one payments
run has 521 such sequences, and each comes with several sets of other keys. Now a place stands for the last name only, and
the fast parser itself stamps each name with the event or message that used it. Maps got steps of their own. Of 2 million
lines, 1,192 go to the general parser, and 1,024 of those are `init` and `end`.

It then tried 23 million wrong steps for 34 million right ones, and finding map keys in hash tables led the profile. One
line in 128 now moves its steps to the front of their lists, and small integer keys are found in an array. On one core
that took reading from 6.8, 8.1 and 6.6 times `zstd -t` to 5.9, 6.0 and 6.2, on a noisier machine than the one above. I
had first blamed mispredicted branches in the string table, and made short strings branch-free: no change that I could see.

## Memory

- Values wait for the end of the run as differences, in one to eight bytes, in slabs of 1 MiB that the collector never copies.
- Message ids lie whole in their partition. Most payments ids are just over the 15 bytes that 1.0 kept inline, and each
  had cost a trip to another array.
- In the trace a column takes 1, 2, 4 or 8 bytes a value, by its range. A field that many messages carry has a bitmap
  with ranks, which also made its lookup constant in time.

A read allocates about 390 MB, and the trace's arrays are 160 MB. Four million such events with UUIDs count about 1 GiB, so
the default limit became 2 GiB.

## Threads

The logs are divided into groups of consecutive processes, three a thread. Each group numbers its own strings and keys,
and the merge renumbers them in process order, which gives the numbers that one thread would. A table shared by the threads
would have needed locks, and then renumbering all the same.

Which problem is reported for a log can depend on those before it: on who gave a name its type, or used up a limit. I did
not try to reconstruct that. At any sign of trouble the logs are parsed again as one group, so a rejected run costs up to
twice as much, and its report can't differ. Links are joined by partition and checked by destination, and their problems
are sorted by place. The topological sort stays on one thread, while the others merge columns; that stage takes 60 ms when warm.

**The surprise: eight threads were slower than one**, 5.3 s against 2.3, and used 38 s of CPU. Code that the first compiler
has instrumented counts its calls and branches in shared memory, without synchronisation. The threads fight for those cache
lines and overwrite each other's counts, so the threshold for the optimising compiler, which we had raised, took seconds to
reach. One or two trials of each, in a new JVM on a busy machine:

| options | seconds |
| --- | --- |
| ours, from [start-up-and-memory.md](start-up-and-memory.md) | 5.1 to 5.3 |
| with `-Xbatch` | 4.2 |
| the JVM's default thresholds | 1.8 |
| no first compiler | 1.8 |
| the first compiler without branch and call profiles | 1.5 |
| thresholds for the `trace` package scaled by 0.1 | 1.9, 2.4 |
| **by 0.02** | **0.9, 1.0** |
| by 0.005 | 0.9, 1.6 |
| only the first compiler, which would slow everything after the reading | 0.7 |

The launcher scales them wherever there is more than one core.

## Testing

The reference reader knows maps, labels, timestamps and duplicates. Every random run, whole or damaged, is also read in
several groups, and must give the same facts, numbering and problems. Five minutes of Jazzer on lines (712,298 inputs) found
nothing.

## A second pass: one kind of column, and one table of keys

**Problem.** Reading was a quarter of a warm payments check, and the aim was a third less. A Tollgate run allocated 1,080 MB while it was read, and a third of
the time went to finding keys: its maps share the same payment ids, and each map interned them for itself and looked each up as it was parsed.

**Result.** Whole reads by 2da0e4fb and by b4da8878, in turn in one JVM, on one core of a busy machine. Each figure is the median ratio of three or six pairs.

| new against old | both compilers, warm | the quick compiler only |
| --- | --- | --- |
| payments | 0.86 | 0.65 |
| Tollgate (garbage 1,080 to 540 MB) | 0.69 | 0.58 |
| yardstick | **0.95 to 1.06** | 0.77 |

So the third came off a cold check, and off runs with many keys. **Warm, payments missed it, and the yardstick gained nothing.** zstd is now 30% of a warm read.

- **All maps share one `KeyTable`.** A map's writes wait in a list until its log ends, and are then replayed to drop those that change nothing.
  The replay's cache misses overlap, where the parser's came one at a time. A change is now counted at 40 bytes and not 20, and a key once and not once a map.
- **One `ColumnBuilder`** holds variables, fields, labels, timestamps, line numbers and the changes of maps. An entry is four bytes or twelve. That is more
  than the one to eight before, but finding their number had taken `numberOfLeadingZeros`, and each entry's place had depended on the one before.
- **The quick compiler has no instruction** for counting zeros or for a 128-bit product, and calls Java code for them. Those were a fifth of its reading. The hash is now
  UMAC's NH, and the first marked byte is found by a multiplication. The latter is a real trade: a tenth off parsing under the quick compiler, 4% more under the other.
- **`PackedLongs`** takes a power of two of bits a value, and is read without a branch. It knows its least and greatest value, so fitting a query no longer scans columns for them.
- A `ts` with decimals went to the general number parser, digit by digit. The fast parser now reads it, which takes a quarter off a yardstick run that is logged so.

**What failed.**

- I expected the warm parser to be bound by its calls: an integer's step is about 225 instructions. Forcing everything inline gained 10%, and raising the JVM's
  limits on inlining nothing that I could see. Parsing in two passes, first the places of the values and then one column at a time, might gain a third, and is not built.
- Finding an event's process from a table of block starts, with a loop, saved 4 MB and was slower under the quick compiler (25b782e3, undone by b0d632aa).
- Comparing short strings without their copies in `StringTable.heads` would save 30 lines, and cost 3 to 8% of parsing.
- Timings in separate JVMs varied by half, since cores are shared. Only loading both versions into one JVM, and taking turns, showed differences of 5%.
