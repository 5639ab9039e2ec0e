# Column logs: a specification for review

**State: a draft that nobody has reviewed. The product neither reads nor writes it.** Once released, every later version must read it, so the [open questions](#open-questions) come first.

**Problem.** Taking a run in is about 60% of its cost, and most of that is decompressing and parsing JSON. A [prototype](trials/column-logs/prototype/README.md) compared encodings on one payments run
(563 MB of text), against 3.1, on a busy machine:

| | MB | loading, s | writing, s | nodes' CPU with one question, s |
| --- | --- | --- | --- | --- |
| JSON under zstd | 74 | 2.73 | 4.65 | 6.4 |
| the same, with a parser generated for its shapes of lines | 74 | 2.11 | | 3.7, with cheaper hashing too |
| protobuf rows | 56 | 1.66 | | |
| Arrow IPC | 35 | 1.19 | | |
| **column blocks** | **23** | **0.62** | **1.79** | **1.3** |

[stored-form](stored-form.md) turned columns down because a node had to make them, and they lacked ids and `meta`. These are written by the producer, and hold the whole log.

## Principles

1. **A column log stands for one JSON Lines log,** and every rule of [the log format](../docs/log-format.md) applies to that. Only spelling is lost: spaces, escapes, the order of names, how a number
   is written, empty `set`, `data` and lists, and whether `seq` was there. The order of events, of messages, of receipts and of a patch's keys is kept.
2. **Things are equal if their text is.** Indexes, counters and integer keys are abbreviations that a writer may use or not. Two spellings of one id or key never make two ids or keys.
3. **Nothing is optional for a reader.** An unknown version, flag, kind or type is a rejection. Whatever a reader passed over could be an event that decides a verdict.
4. **A writer needs no library,** beyond CRC-32. Compression is optional.

## The file

It is named `<process>.cut`, or `<process>.cut.zst` if all of it is under zstd, in any number of frames.

    file   = header block+
    header = 89 43 55 54 0D 0A 00, u8 version, u8 source
    block  = u32 length of body, u32 checksum, body
    body   = u8 flags, events before, events, string count, texts, column count, column*
    column = u8 kind, u8 type, [name], entry count, owners, lanes of that kind
    lane   = signed start, u8 width, width × count bytes
    texts  = a plain lane of lengths, then the bytes end to end

`u32` is little-endian. Other numbers are LEB128 varints of at most 64 bits, in their shortest form. A signed one is zigzagged: 0, −1, 1, −2 become 0, 1, 2, 3.

- **Version** is 1.
- **Source** is 0 unless the log was converted on its way to a cluster. Then 1, 2 and 3 say that its name ended in `.jsonl`, `.jsonl.zst` or `.jsonl.gz`.
- **Checksum** is the CRC-32 of zlib over the header, and the length and body of every block up to and including this one. So a writer continues it from the previous block's.
- **Events before** is the number of events in earlier blocks, and stands for `seq`.
- **A block** may have no events. It refers to no other block's strings or values, and has no bytes after its last column.

| flag | |
| --- | --- |
| 1, *init* | the log has an `init` line. First block only |
| 2, *end* | stands for the `end` line. No byte follows this block |
| 4, *open* | a [tape](#a-tail-that-survives-kill--9) continues this block. Not with *end*. A log whose last block is open is `truncated` |

### Lanes

A lane holds unsigned numbers `u` of `width` bytes, from 0 to 8: first all their lowest bytes, then all their second bytes, and so on. With width 0 all are 0. Its count follows from
what came before, and a lane whose count is 0 takes no bytes at all. Arithmetic wraps at 64 bits, and values are signed.

- **Plain:** the value is `start + u`.
- **Delta:** it is the previous value, at first `start`, plus `u` unzigzagged.

Values of type 0, integer, are a delta lane. Those of type 1, boolean, are a plain lane of 0 and 1. Those of type 2, string, are a plain lane of indexes, from 0, into the block's strings, as a name is one.
The list of strings may have repeats, and strings that nothing uses.

**Text is WTF-8:** UTF-8, in which a surrogate that is no half of a pair may stand as three bytes, `ED A0 80` to `ED BF BF`. That is what the JSON reader makes of `"\ud800"`.
A high one directly before a low one is `malformed`, since the pair has a four-byte form, and one string must not have two.

### Columns

Columns come in the order of their kinds, and each has at least one entry. Kinds 7 to 9 have a name. A block has at most one column of each other kind, one field of a name, and one variable or map of a name.
So a writer that is given a second type for a name refuses the value, or starts a block and leaves the `type_conflict` to the reader.

Each entry has an *owner*: an event of the block, from 1, or for a field a message of the block, from 1. Owner 0 is `init`, for variables and maps in a block with that flag.
`owners` is a plain lane of gaps, none negative, whose running sum gives them. Only kinds 4, 5, 6 and 9 may repeat an owner. The type is 0 unless the table says otherwise.

| kind | holds | type | lanes |
| --- | --- | --- | --- |
| 0 | `ts` | decimal places `p`, up to 18 | floors, delta. If `p` > 0, fractions, plain, from 0 to 10^`p` − 1 |
| 1 | any `ts` | | texts, each a JSON number. No event has both kinds of `ts` |
| 2 | `label` | | strings |
| 3 | `meta` | | texts, each one JSON value in plain UTF-8 with no line feed, by the grammar that a JSON log's `meta` has |
| 4 | `send` | | ids; then `to`, as strings |
| 5, 6 | `recv`, `recv_again` | | ids |
| 7 | a field | 0 to 2 | values |
| 8 | a variable | 0 to 2 | values |
| 9 | a map | 0 to 2; 3 if and only if it has no put | operations, plain; integer keys, delta; other keys, as strings; the values of the puts |
| 10 | blank lines just before the event | | how many, plain, from 1 to 2³² − 1 |

**Timestamps.** Kind 0 means floor + fraction / 10^`p`, so −0.5 is −1 and 5. That is how a trace holds them, and it keeps seconds with a decimal fraction as cheap as two integers.
Kind 1 is for the rest, such as `1e-19` and numbers beyond 64 bits. No binary float occurs anywhere: a writer that has one takes the digits that it would have written in JSON.

**Ids** are three parts.

1. A plain lane with an entry for each id: 0 if it is *whole*, or else 1 plus the index of its *prefix*, which must not end in an ASCII digit.
2. A plain lane with an entry for each id that has a prefix: the zigzagged difference of its *counter* from the previous one with that index in this column, at first 0. A counter is from 0 to 10¹⁸ − 1.
3. Texts, with each whole id. None is empty.

An id is its prefix and then its counter in decimal, so `n1:17` can be split in just one way, and `m007` in none. Any id may be written whole, and a UUID should be, even if it ends in a digit.
If all of a run's ids are split and each prefix's counters are dense, a reader can link them by position. Otherwise it spells them out for the partitioned join that JSON uses. That also covers a run with both kinds of log.

**Maps.** The operations are 0 put and 1 remove with an integer key, 2 put and 3 remove with a string key, 4 `null` and 5 `{}`. The last two stand alone in their event, and no event has a key twice.
An integer key abbreviates its decimal text, so 7 and `"7"` are one key.

### An example

```jsonl
{"init":{"up":false}}
{"ts":1.5,"send":[{"id":"m1","to":"b"}]}
{"ts":2,"set":{"up":true}}
{"end":2}
```

```
89 43 55 54 0d 0a 00  01  00            version 1, no source
32 00 00 00  cd ec 2d b5                50 bytes; checksum
03  00  02                              init and end; no events before; 2 events
03  02 01 00 00 01  6d 62 75 70         3 strings, of lengths 1 + (0, 0, 1): m, b, up
03                                      3 columns
00 01 02  02 00                         ts with 1 place, 2 entries; gaps 1, 1
          02 01 00 02  00 01 05 00      floors 1, 2; fractions 5, 0
04 00 01  02 00                         send, 1 entry; gap 1
          02 00  04 00  02 00           prefix m; counter 0 + 1; to b
08 01 02 02  00 01 00 02                a boolean variable, up, 2 entries; gaps 0, 2
          00 01 00 01                   false, true
```

## Lines and rejections

An event's **line** is its number, plus 1 if the log has `init`, plus all blank lines before it. `init` is on line 1, and `end` follows the last event. That is where `convert --to jsonl` puts them.
The **file** is the log's own name, or the one that *source* gives. Source is a number and not a name, so a log can't bring text of its own into messages.
A log with blank lines before `init` is uploaded as JSON.

A witness quotes an event as JSON without spaces, in this order: `seq`, `ts`, `label`, `recv`, `recv_again`, `send`, `set`, `meta`. Names in `set` and `data` are sorted bytewise.

| fault | code | line |
| --- | --- | --- |
| the file ends inside its header or a block, has no block, or ends with an open one | `truncated` | none |
| a wrong header or checksum, or any breach of this page's grammar | `malformed`, with the block's number and offset | none |
| a later version | `malformed`, saying that a later cutcheck wrote it | none |
| *events before* is wrong | `sequence_gap` | the block's first event |
| a rule of the log format, such as `type_conflict` or `unknown_process` | as for JSON | the event's |

Each log is read up to its first problem, as now. Within a block the checksum comes first, then the grammar, then the rule that is broken at the lowest event, and among those the first column's.
A JSON line with two faults reports the one that is spelled first, which columns can't know. So **`submit` converts a run only if every log passes the stage of reading logs,** and else uploads it as it is.
Links and cycles depend on no spelling. Either way a user gets the rejection that the JSON would have got, but for `too_large`, below.

## Limits on hostile input

A lane of width 0 holds any number of entries in two bytes, and a repeated value costs a trace no memory. So bytes alone don't bound the work. A block's **weight** is its length, plus its events, strings,
columns and entries.

| what | limit | checked |
| --- | --- | --- |
| a block's weight | 8 MiB. If it has one event or only `init`, 16 times `--max-line-bytes` if that is more, and under 2³¹ | for the length before the body is read; for each count before anything of that size is made |
| all blocks' weights, and all JSON logs' bytes | `--max-log-bytes` | the same |
| the lengths of all the strings and texts that one event uses, each time that it does | `--max-line-bytes` | only if the block's longest string times its entries could exceed it |
| events, processes, memory, zstd's window and stretches with no text | as for JSON, with an id counted at its full length | in the code that both encodings share |

- A buffer for a body grows as its bytes arrive, not by the length that it claims. The buffers of a block above 8 MiB count as the run's memory.
- Every table of strings, keys or ids has a secret seed, as the JSON reader's have. A counter becomes an array's size only after the number of its prefix's messages has shown it to be dense.
- Gaps are range-checked before they are summed, so that no sum wraps back into range.
- Text that no event uses is validated, but gets no place in the trace.
- A run may be within the limits on bytes as columns and beyond them as JSON. No limit changes a verdict.

Writers should end a block at about 1 MiB.

## A tail that survives kill -9

Today each event goes to the operating system before its call returns. A block holds thousands of events, so until it is written they lie in `<process>.cut.tape`, a file that the writer maps into memory.
Stores to it outlive the process, and need no system call. Every library can seal any other's folder, so the tape is specified too. It is never stored, and its version may change between releases.

    tape   = 89 43 54 50 0D 0A 00, u8 version, u64 commit, slot, slot, record*
    slot   = u64 bytes of the log, u64 its events, u32 its last checksum, u32 0
    commit = bits 0 to 30: bytes of records; 31: which slot; 32 to 63: CRC-32 of that slot and those records

| record | then |
| --- | --- |
| 0, end of event; 1, end of `init` | |
| 2, the tape's next string | length, bytes |
| 16 + kind | type, the name if the kind has one, and then one entry's values in the order of its lanes, without differences. Integers and counters are signed varints, other numbers are varints, and texts have a length. A map's entry has type 3 unless it is a put. A field belongs to the last message |

1. **Start.** Write the tape in full, so that a full disk is an error now and no bus error later, with `init` as its first record. Lock it, and link it to its name, which must be free, as the log's must. Flush.
2. **An event.** Append its records, and then set `commit`, by one aligned store with release order. An event that does not fit is preceded by a flush, and if need be by a longer tape.
3. **Flush.** Cut the log to the slot's length, and append the records as an *open* block. Fill the other slot. Then set `commit` to that slot, with no records.
4. **Close.** Flush, append an empty block with *end*, and delete the tape.
5. **Seal, after a kill.** Take the lock. Cut the log to the slot's length, append the records as a block that is not open, and delete the tape. Under zstd that may be a frame of raw blocks, which needs no library.
6. **Resume.** Seal. Then start, with a slot that describes the log, less a last empty block with *end*, and with no `init`.

One word says what is in the log and what is on the tape, so a kill at any point leaves either the old state or the new one, and sealing can be killed and repeated.
A power cut may lose events, as now, but must not invent any. So sealing refuses, and changes nothing, if `commit`'s CRC is wrong, if the log is shorter than the slot says or has another checksum there, or if more than one block follows.

**Nothing but a tape ever shortens a log.** The earlier draft let sealing remove a torn block. But one flipped bit in a length makes all the rest of a file look torn, and the shorter log would have been sealed and passed.
A writer without a tape marks no block open, and if it is killed inside a write its log stays `truncated`.

## What changed from the prototype, and why

| the prototype | now | because |
| --- | --- | --- |
| a run with a tape is rejected | the log itself says that it is open | `tar cf run.tar *.cut` leaves the tapes behind, and the run would pass without its last events |
| a tape's state is three words | one word, and two slots | a kill between the stores leaves a state from which no writer could resume |
| a CRC of each body | a running CRC, with the lengths and header | blocks of another log, or of an earlier attempt, fitted in wherever the counts agreed |
| `CUT1` | a magic that is not text, and a version | the rule on other files then rejects a column log under a wrong name, with no further code |
| an id must be split if it can be; others are strings | whole ids have a lane of their own | over half of all UUIDs end in a digit, and each would have been a prefix. A writer's slip is no longer an error |
| a key that spells an integer must be written as one | it may be | the same |
| each lane has a count | counts follow from the entries | two counts can disagree, and a decoder must then remember to compare them |
| strings come last | first | a decoder can intern them before it meets their indexes |
| 2²² entries a column | a weight for the block | there was no limit on columns |

## What was tried

[`codec.py`](trials/column-logs/codec.py) follows this page, but for the rules that span blocks or logs, the limit on a line and oversized blocks. Its author also wrote the page, so it shows that the text can be implemented, and not that it is clear.

- 2,000 random logs came back as they were, with lone surrogates, 64-bit extremes, odd ids and keys, `meta` and both kinds of `ts`.
- All 70,928 single flipped bits in 20 of them were rejected. Of 8,866 ways to cut those short, only cuts between blocks were read, as logs without `end`.
- Of 20,000 bodies with a random byte set, under a right checksum, 11,167 were rejected, and the others were read as logs that survive a round trip. None ended in another error.
- Ten logs of a payments run, with 131,350 events, take 37.8 MB as JSON, and 5.11 MB as the simulator compresses them. As columns they take 4.65 MB, and 1.56 MB under `zstd -1`: **0.305**, where the prototype had 0.31.
  So a writer without zstd still writes less than one with JSON and zstd.
- [A model of the tape](trials/column-logs/try_tape.py) was killed at each step, and its sealer at each step. No event was lost or doubled, and a log without its tape was either whole or rejected. Three planted flaws failed 37, 30 and 15 of its 300 cases. It has no resuming and no power cuts.

The changes were not timed. The tape's running CRC adds a call for each event.

## Open questions

1. **When are two logs the same?** The digest is of the text's bytes, catalogs hold it, and a converted log has other bytes. A source's hash in the header would be only a claim: a faulty converter
   could make different logs pass for the same. Proposed: a column log is hashed as its own bytes, and `submit`'s converter is deterministic, and fixed with the version. If an upload differs
   from the stored run in encoding or in blocks, the node compares their events. That leaves an expired run, and one run sent under two names in two encodings. For those the client could send the JSON's
   digest, to be used only to refuse.
2. **A stored tar may already have a file named `x.cut`,** which was ignored. It must stay so, or the run would no longer open. The run's row has to say which endings were logs when it was accepted.
3. **Should `check` and `submit` read a tape?** A killed writer's JSON log can be checked without sealing. If the libraries write columns by default, a harness that relies on that gets `truncated`.
   Proposed: those two commands replay a tape in memory, and a cluster never sees one.
4. **If `submit` converts, the cluster's only copy is the converter's output,** and `GET /logs` returns columns to a program that expects JSON. Proposed: `verify`'s own decoder is held against the
   JSON in CI, and `/logs` converts back unless columns are asked for. What would it cost to compare each conversion with its source?
5. **Can the lost order of names change a report?** Strings are numbered as they are first met. If a witness depends on those numbers, the assembler must number them in an order that no encoding affects.
6. **Whole ids.** A UUID takes 36 bytes before zstd. A packed form would be a new version, so measure it before the first.
7. **Is a mapped tape safe everywhere?** Network file systems and sandboxes may not keep a killed process's stores, and Python promises no ordered 8-byte store. The CRC turns that into a refusal, but not into the events.
   A positioned write of the records and then of `commit` works anywhere, at two system calls an event.
8. **512 logs in one simulator** have 512 tapes of a block's size. Smaller tapes make smaller blocks, which compress less well. Neither was measured.

## What comes next, in order

1. Have this page reviewed, by somebody who writes a decoder from it alone, and settle questions 1 to 6.
2. Move the rules on types, repeated keys and destinations out of `LineParser` into `PartialTrace`, which a column decoder will then feed too. `LogGroup.parse` is the one place that chooses a log's reader.
   The prototype's 0.62 s came from adding whole lanes and linking by position, so `ColumnBuilder` and `MessageLinker` need such entries. Time JSON before and after.
3. The decoder, with fuzzing against the JSON reader; `LogLines`, `MemoryEstimate`, `Archive.matters` and `Compression`; `convert`.
4. A decoder of its own in `verify`. Only then may the product accept the files.
5. The writers, with one set of conformance cases; then `submit`.
