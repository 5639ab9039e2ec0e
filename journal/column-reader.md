# Reading column logs

**Problem.** [The encoding](column-logs.md) had a prototype of a loader with one thread, its own copy of every rule, no lines in its rejections and no limits. The product needed the same speed, with each rule written once,
and with every report equal to that of the same run as JSON.

All timings are from a shared machine with a load of 12 to 60 on 32 cores, on which one load varied by 30%. So builds took turns, and only ratios count. The runs have 512 processes and 2 million events:
payments with seeds 8101 and 8102, and Tollgate with 8201 and 8202. The first of each was profiled; the second was not.

## One assembler

| option | |
| --- | --- |
| the prototype's: JSON becomes blocks, and one loader reads all blocks of the run | it holds the whole decompressed run, has one thread, and can't tell which of a line's two faults is spelled first. Not built again |
| decode blocks to events, and feed those as JSON does | it pays for two transpositions. Not built |
| **both fill a `PartialTrace`: JSON by the value, and blocks by the column** | it keeps the groups of logs, the count of memory, the linker and the merge. Its first version loaded payments in 0.62 to 0.75 s, where 3.1 took 1.9 to 2.2 for the JSON and the prototype claimed 0.62 |

Columns meet faults in another order than lines do. So a block's earliest fault, and the types that it gives to new names, wait for its end. A name that first stands after the fault gets no type, as in JSON, and later logs then have the same problems too.

The parsers of JSON now write to a `LineSink`. Its second implementation drives the logging library's encoder, so converting needs no second grammar and no second encoder. JSON's time did not change with that (1.9 to 2.2 s for both builds).

### What each change gave

Time to load, against the row above, as the median of 5 to 15 turns in one JVM ([`Turns.java`](trials/column-logs/Turns.java)). Single turns ranged from 0.7 to 1.3, so 0.97 is no evidence of a gain.

| change | payments, columns | Tollgate, columns | JSON against 3.1: payments; Tollgate |
| --- | --- | --- | --- |
| together: integer keys are never spelled, JSON's counted ids link by position, and words are packed whole | 0.87 | 0.80 | 0.94; 0.88 |
| a block's entries are kept in planes of 16 bits, not as differences in four bytes | 0.92 | 0.91 | 0.88; 0.89 |
| JSON's entries too, which removed the four-byte form | 1.0 | 1.0 | 0.86; 0.90 |
| sparse integer keys with one cache miss, and a map's replay without a branch | 0.97 | 0.97 | |

The first row's parts were not timed apart. In the profiles, interning keys had been 11% of Tollgate's columns, and partitioning ids 11% of its JSON.
The third row was a wrong guess: the parser's time is not in its bookkeeping. It stayed because it is less code.

| other loads, against 3.1's of the JSON | JSON | columns |
| --- | --- | --- |
| Tollgate with UUIDs for ids | 0.89 (0.84 to 0.97) | 0.42 (0.35 to 0.55) |
| with random counters of 12 digits, which are hashed as words | 0.88 (0.79 to 0.97) | 0.39 (0.38 to 0.43) |
| 16 processes and 10,000 events | 0.95 (0.80 to 1.07) | 0.47 (0.39 to 0.63) |
| a cold `check` on one core, four turns: payments (3.1: 5.1 to 5.6 s) | 4.9 to 5.5 s | 3.3 to 3.7 s |
| Tollgate (5.6 to 6.1 s) | 5.2 to 6.1 s | 4.0 to 4.4 s |
| the small run (1.2 to 1.4 s) | 1.1 to 1.6 s | 1.2 to 1.5 s |

### A generated parser was not built

The prototype's parsers took turns on both workloads, each having learnt from another seed. Milliseconds to load, with the range of four turns:

| | 3.1 | by table | generated | generated against the table |
| --- | --- | --- | --- | --- |
| payments | 2,531 (2,310 to 2,862) | 2,350 | 2,068 (1,928 to 2,317) | 0.88 |
| Tollgate | 2,828 (2,570 to 2,989) | 2,246 | 2,178 (1,998 to 2,433) | 0.97 |

Most of its 1.3 times came from linking by position and from integer keys, which JSON now has. Generating would take about 0.2 s more off a run that costs the nodes 4.6 to 5.0.
It would need a cache of classes across runs, since compiling one costs as much.

## On nodes

Seconds of CPU for a run with one trivial question, on three one-core nodes with TLS ([`turns.py`](trials/column-logs/turns.py)). A turn has six runs, and a first turn is left out. The build was 76d8d046, before the last row of changes above.
It also has the uploads that [their jobs validate](early-answers.md), and [fewer passes](upload-passes.md), so the JSON's gain is mostly theirs.

| | 3.1 | JSON under zstd | columns |
| --- | --- | --- | --- |
| payments | 6.25, 5.36, 6.79, 7.05, 6.98 | 4.38, 4.23, 5.15, 4.84, 4.34: **0.71** | 1.55, 1.41, 1.45, 1.73, 1.37: **0.23** |
| Tollgate | 5.66, 5.79, 6.64, 7.43, 6.47 | 4.63, 4.87, 5.24, 5.35, 4.94: **0.78** | 1.75, 1.94, 1.96, 2.03, 2.02: **0.30** |
| the bar | | 0.6 | 0.25 |
| a new question: payments | 4.88, 3.96, 3.82 | 3.59, 3.21, 3.29: 0.80 | 1.15, 1.12, 1.13: 0.27 |
| Tollgate | 4.06, 3.84, 4.16 | 3.19, 3.46, 3.64: 0.85 | 1.52, 1.56, 1.54: 0.38 |
| MB on three disks: payments; Tollgate (bar 0.36) | 222; 240 | 222; 240 | 72 (0.32); 86 (0.358) |

**Three of the four bars on CPU are missed.** Where the time goes, in milliseconds a run, from a profile of all three nodes. The payments' profiles are of a build before the third row of changes.

| | payments, columns | Tollgate, columns | payments, JSON |
| --- | --- | --- | --- |
| zstd | 110 | 110 | 800 |
| decoding or parsing | 340 | 520 | 1,610 |
| linking, ordering, merging | 290 | 390 | 340 |
| SHA-256 of the decompressed logs, for a batch | 50 | 50 | 470 |
| SHA-256 of files: three copies, the job's read, and scrubbing | 120 | 180 | 530 |
| the compiler, after about ten runs on each node | 290 | 260 | 330 |
| TLS, files, the checker's audits, the collector, and the rest | 420 | 510 | 980 |

- **JSON** would need 0.7 to 1.2 s less. zstd and SHA-256 run at their libraries' speed, and are 1.8 s. The digest could be of the stored bytes, which would save 0.4 s, but an expired run that comes again recompressed would then no longer be known.
- **Tollgate's columns** need 0.3 s less. It has 6.8 million changes of maps, where payments has 2.8, and each passes through a table of keys, a replay and a renumbering. No method of the reader has over 7% of its time.
  Moving 26 million entries twice at memory's speed would take about 0.05 s, so the reader is bound by instructions and by misses of the cache, not by bandwidth.

### The client pays more

CPU of `submit` for plain JSON, on one core, three turns:

| | 3.1, which compresses | now |
| --- | --- | --- |
| one payments run, cold | 5.3 to 5.5 s | 7.1 to 7.6 s |
| one Tollgate run | 5.0 to 5.7 s | 7.0 to 8.0 s |
| six payments runs | 17.1 to 18.6 s | 22.7 to 23.9 s |
| 300 runs of 10,000 events | 5.8 to 6.7 s | 10.9 to 12.0 s |
| each of those, stored | 1,832 kB | 110 kB |

So the prototype's claim that converting is cheaper than compressing does not hold here: its converter gave up on all but one spelling. The client pays 0.9 s more for a full-size run, and the nodes 3.1 s less.
Hashing texts by the word, two arrays for most entries and reused buffers took the warm converter from 2.5 to 1.9 s, together. `GET …/logs` took 6.5 s to give that run back as JSON, and 0.06 s as it is stored.

## The draft's questions

**1. When are two logs the same?** A column log is hashed as its own bytes, and the converter gives the same bytes for any number of threads. Under one name, if either run has column logs,
the node spells both as a column log's events are spelled, and compares up to the first difference.

That was the whole of the first design, and it was wrong. A batch knows a run under another name by its digest, so a converted folder and its unconverted tar counted as two, and a short batch passed.
The gap was known, and misjudged as needing two different clients. Comparing events can't close it, since the first run may have expired, or be still on its way.
So a converted log now starts with its JSON's SHA-256, in a frame that zstd skips, and the run has the digest that its JSON has, also in catalogs of 3.1. The client pays for one hash of the text, which the timings above lack: about 0.4 s a run.

That digest is the sender's word. It never makes two uploads under one name the same. A false one can make a batch count two runs as one, or let other logs, which are then checked, take the place of an expired run that had not been asked every suite.
Both were later replaced by [a digest of the trace](run-identity.md).

**2. A stored tar with a file named `x.cut`.** The run's row could say which endings were logs, but a restored run and `verify` have no row. A stored run's `.cut` files are logs if it has no JSON log, or if they all pass tests that
every run passed that 4.0 accepted: the magic, the folder, one log for a process, and the manifest. So no accepted log can be left out, and only mixed runs are looked into.

**4. The only copy is the converter's output.** `GET …/logs` spells it as JSON again, under the user's names and on the same lines, and `stored=true` does not. A tar is never converted, so it comes back byte for byte, with its other files.
Nor is a run whose tar would get no smaller. A conversion is not compared with its source, which would about triple its cost; the tests hold the two against each other instead.

**5. Can the lost order of names change a report?** Yes. Five of 3,600 random verdicts had another "did you mean" when strings were numbered otherwise. Strings now get their codes column by column, in the order of the names.
One thread merges all columns of strings for that. Sorting the strings would have cost more for runs with millions of them.

## What was checked

- `ColumnsAgainstJsonTest` writes random runs in every legal way, and compares traces down to their numbering and their count of memory. 12,000 broken runs gave the JSON's rejection, and 48,000 damaged blocks were rejected or read as their own JSON.
- Jazzer ran 29,600 bodies without a finding. That is few, since an input of ten bytes can stand for a million events.
- The whole suites of a payments run (49 questions) and a Tollgate run (60) gave equal reports in both encodings, but for the files' endings and the statistics.

## Next

1. The scrubber's hashing was about 150 ms a run in a later profile. It goes by the clock and not by the run, but the nodes' figures above include it.
2. A job hashes a file that its node has just hashed as it arrived (25 to 80 ms).
3. The converter parses at the reader's speed, and then spends as long again in the encoder, one call a value. Whole columns would be quicker.
4. A cold `check` of columns has only the quick compiler, which makes no vector instructions. It was not tried with the other.
5. `GET …/logs` spells each log twice, since a tar needs its size first.
