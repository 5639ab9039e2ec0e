# Reading logs: learn the shapes of the lines

**Problem.** A full run is 176 MB of JSON. The far goal for a whole check is 8 times `zstd -t` (about 0.2 s), which left
3 times for decompressing, parsing, linking and ordering. The design's trial had Jackson's tokens alone at 0.67 s, and
parsing with linking at about a second.

**Result.** A warm read takes **0.50 to 0.65 s, 2.2 to 2.5 times** decompression alone. That is less than Jackson takes
to walk the tokens and keep nothing. The trace is 76 MB, and one read succeeded in a 128 MiB heap.

Figures are from one core of a busy machine, where the same code varied by 1.4 times.

## Parsers

Six yardstick runs (512 processes, 2 million events) in one JVM, as CPU seconds with start-up, JIT and collector, in turn:

| | first | second | third | against `zstd -t` |
| --- | --- | --- | --- | --- |
| `zstd -t` | 1.64 | 1.61 | 1.42 | |
| a hand-written byte parser alone (9bf0a4a) | 6.81 | 6.44 | 5.96 | 4.2, 4.0, 4.2 |
| **with learnt shapes, and a third less garbage** | 5.07 | 4.83 | 3.85 | **3.1, 3.0, 2.7** |
| the same, collecting between runs | 4.17 | 4.89 | 3.59 | 2.5, 3.0, 2.5 |

The byte parser made no strings and still spent 375 ms a run, on looking up keys, skipping spaces that were not there,
and checking for repeats. But a harness writes a dozen shapes of line, millions of times. So the parser now records the
text between each two values as a step in a graph, whose nodes are its own states. The fast reader compares that text in
three masked words and parses only the values: 205 ms. Nothing is known in advance, not even that `seq` comes first.

Two things keep it exact. A node stands for the whole state of the parser, keys seen included, so every path is a line
that the parser would accept. And when the fast reader is stuck, the parser reads the line again and passes over the
values already stored. I had first planned to match a whole line and then commit it, which needs a second dispatch on
every value; passing over needs one counter.

Other spellings, warm, best and worst of the last three rounds (`bench/Reading.java`, `bench/respell.py`), in ms:

| spelling | decompression | with Jackson's tokens only | the whole reader |
| --- | --- | --- | --- |
| the yardstick's | 239 to 297 | 833 to 974 | 546 to 650 |
| spaces after commas and colons | 223 to 293 | 736 to 1,141 | 629 to 702 |
| each line's keys shuffled | 228 to 284 | 868 to 1,152 | 574 to 674 |
| UUIDs for ids, and labels | 330 to 396 | 752 to 1,242 | 905 to 1,318 |
| 1,000 variables | 277 to 312 | 746 to 964 | 1,217 to 1,275 |

The last is the weak case: a place keeps 24 alternatives, and the other lines go to the general parser. A step whose
key is looked up would mend it, and is not built.

## Where the rest goes

Of a warm read: zstd 175 ms, shapes 205, linking 30, ordering 40, and allocating and copying about 50.

- **Linking** is a hash join in 64 partitions, filled while parsing, so that each table fits the cache. An id of up to
  15 bytes is its own key; a longer one is compared in full. The hash has a secret seed, and problems are sorted by
  place, so no result depends on it. I did not try one large table.
- **The order** is by Lamport time, then process. A message's receipt is a median of 929 ranks after its send at 512
  processes, and 119 at 64; the generator's own mean delays are 1,024 and 128 events. So it recovers real time well without
  `ts`. Advancing every process in proportion was set aside on paper: one that is busy only at the end would drag nearly
  the whole run forward in its first turn.
- **The JIT** surprised me. I expected the hot loop to be the costly compilation. It takes 50 ms; the general parser,
  which sees only the `init` and `end` lines and is inlined whole, took 350 of C2's 900 ms. Raising the four
  `Tier4…Threshold` flags about tenfold cut C2 to 270 ms, and on one core `-Xbatch` stops the compiler competing with
  the slow code that it is about to replace.
- **The collector** is the largest noise. A young collection in mid-read copies every live block into memory never
  touched before: 0.1 to 0.4 s. Packing a key with its value, deriving the per-event indexes and reusing the join's
  buffers cut allocation from 246 to 169 MB a run. A pool of blocks would save about 30 ms a run but hold 100 MB for good; not built.

## Libraries that end early

A log that is cut short must never pass for a shorter run, and the usual readers allow just that.

- zstd-jni's `ZstdInputStream` (1.5.7-9) reports a clean end when a **second frame** is cut off. The test that cuts a log
  at every byte found it. `ZstdDecoder` drives the library's context directly.
- The JDK's `GZIPInputStream` ignores what follows a member, so Commons Compress reads gzip.
- Tar readers take a missing end marker or a zeroed header for the end, and throw one exception for damage and for a
  failing disk. We also need entries in name order. So the index is our own. At first its parser of headers was too. Now Commons Compress
  reads one entry's headers at a time, and we keep only the rule about the end. That is 100 lines fewer and 70 ms more in a new JVM, and it mended a bug:
  a GNU tar with a sparse file in it had been taken for damaged. Five minutes of Jazzer on tars (491,461 inputs) found nothing.

## Testing

`ReferenceReader` is the contract in plain code on Jackson. Random runs in random spellings must give the same trace, and
damaged ones a problem that it too finds. It and Jazzer each found one bug, of one kind: an event after `end` was blamed
for its `seq`, and a late `init` for its types, when both lines are simply misplaced. Five minutes of Jazzer on each of
lines, compressed files and tars found nothing else. One disagreement was not a bug: Jackson refuses an escaped lone
surrogate in a key. RFC 8259's grammar allows it, and so do we.
