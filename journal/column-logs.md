# Column logs

[The manual](../docs/column-logs.md) has the specification. The draft that was reviewed is this file in commit 583b4674.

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

## The review

The draft was reviewed by writing `verify`'s decoder from its text alone. That decoder read the draft's example, and 2,000 random logs from the Java encoder, at the first try. Both have one author, so the
engine's decoder and the other three encoders are the real test of the text. **No byte of the file changed.** The tape was replaced.

| what had to be guessed | the page now says |
| --- | --- |
| does the running checksum cover earlier checksums? | no |
| is a name a lane, a text or a varint? Are two names equal by index or by text? | a varint; by text, since strings may repeat |
| are "strings" in the table of columns texts or indexes? | indexes |
| how many numbers has each of a map's four lanes? May an integer key be negative? | spelled out; yes |
| what is "a message of the block"? | an entry of its `send` column |
| do counters run on from block to block? May a prefix be empty? | no; yes |
| may a lane be wider than it needs to be? In what order are columns of one kind? | yes; any |
| may a character span two texts? | no |
| how does a writer keep a large event from making a full block too heavy? | it gets a block of its own |

Considered and left: Java's `CRC32` can't be given a state, so a checksum that begins with the previous one's four bytes would have been handier. Five lines work round it, and the other three languages need nothing.
Kinds 1 and 10 and *source* serve only `convert` and `submit`, and cost a writer nothing.

### The tape

The draft's tape had a grammar of records, two slots, a checksum of its own, a lock, and a way to grow. Each of four libraries would have had to write those records and to read them, and so would `check` and `verify`.
Now **a tape holds ordinary blocks of one event each,** and one word says how many bytes of the file and of the tape make the log. Sealing is a concatenation, which needs no encoder and no decoder of columns.
It costs a second encoding of each event, and a killed process's last events stay about as large as JSON.

The lock went too. 3.1 lets a log be resumed while its first writer is still there, and a Python log be handed to a child. So the sealer sets `taken`, and a writer that finds it set after its commit marks its log.

### Questions 3, 6, 7 and 8

3. **Commands read a tape in a folder.** A 3.1 harness could kill every process and check the folder unsealed, and with blocks on the tape that takes a few lines. A tar is not looked into, since a tape may come before its log.
6. **No packed ids.** 25,000 random UUIDs take 18.4 bytes each under `zstd -1` as text, and 16.0 packed. That saves 13% of one lane, for a second spelling in every decoder.
7. **Mapped, with JSON as the way out.** Two positioned writes an event would cost more than 3.1's one, which is most of its 1.6 µs; they were not built. Real kills lose nothing on ext4. No network file system or sandbox was tried.
   Windows can't delete a mapped file, so the libraries write JSON there.
8. See [the writers](#the-writers).

## What the draft changed from the prototype, and why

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

## What was tried on the draft

[`codec.py`](trials/column-logs/codec.py) follows the draft, but for the rules that span blocks or logs, the limit on a line and oversized blocks. Its author also wrote the page, so it shows that the text can be implemented, and not that it is clear.

- 2,000 random logs came back as they were, with lone surrogates, 64-bit extremes, odd ids and keys, `meta` and both kinds of `ts`.
- All 70,928 single flipped bits in 20 of them were rejected. Of 8,866 ways to cut those short, only cuts between blocks were read, as logs without `end`.
- Of 20,000 bodies with a random byte set, under a right checksum, 11,167 were rejected, and the others were read as logs that survive a round trip. None ended in another error.
- Ten logs of a payments run, with 131,350 events, take 37.8 MB as JSON, and 5.11 MB as the simulator compresses them. As columns they take 4.65 MB, and 1.56 MB under `zstd -1`: **0.305**, where the prototype had 0.31.
  So a writer without zstd still writes less than one with JSON and zstd.
- [A model of the tape](trials/column-logs/try_tape.py) was killed at each step, and its sealer at each step. No event was lost or doubled, and a log without its tape was either whole or rejected. Three planted flaws failed 37, 30 and 15 of its 300 cases. It has no resuming and no power cuts.

The changes were not timed. The tape's running CRC adds a call for each event.

## Reading them

[column-reader](column-reader.md) has the reader, the converter, and the answers to the draft's questions 1, 2, 4 and 5.

## The writers

All figures are from four cores of a 32-core Xeon that was busy with other work, at a load of 10 to 60. Old and new ran in turns. Single runs differ by up to a factor of two.

**Java,** `bench/LogCost.java`, in ns an event. The goal was a third of 3.1's time.

| | set | map key | receive, set, send | set from 4 threads |
| --- | --- | --- | --- | --- |
| 3.1, five runs | 1,280 to 2,000 | 1,760 to 2,070 | 2,840 to 3,900 | 2,920 to 3,140 |
| now | 300 to 640 | 750 to 1,030 | 1,360 to 1,710 | 1,380 to 1,650 |
| ratio of medians | **0.24** | **0.43** | **0.45** | **0.49** |
| the same in a sixth round, when the compiler is done, of three runs | 0.22 | 0.20 | 0.29 | 0.41 |

So the benchmark as it stands meets the goal only for a plain `set`. A warm JVM meets it for one thread, and four threads on one log wait for its lock. The steps, each against the 3.1 of its own turns:

| | set | map key | receive, set, send | 4 threads |
| --- | --- | --- | --- | --- |
| the tape alone | 0.45 | 0.50 | 0.58 | 0.68 |
| and no lock for an event that is under way, a record for each variable, received ids by their stems, and a cache of names; not timed apart | 0.35 | 0.48 | 0.50 | 0.54 |
| and a short path for columns of one entry | 0.24 | 0.43 | 0.45 | 0.49 |

The wrong guess was that the system call was all of it: an event that changed nothing took 350 ns, and most of a third was gone before any encoding. What is left is flat. Of the longest event, 30% is encoding, nearly all for the tape;
12% is taking ids apart again; and 15% is the benchmark's own strings and maps. The next step would be to hand the encoder a prefix and a counter, and to drop the objects of `PendingEvent`.

**A small run costs more:** five logs of 20 events take 2.7 to 2.9 ms, against 1.2 to 1.6. Each writes and maps a tape.

**The others,** in µs, of three runs. Go and Rust were not tuned, and read the time of day for each event. At a load of 10 they took about half of this.

| | set | map key | receive, set, send |
| --- | --- | --- | --- |
| Python 3.1 | 17 to 22 | 22 to 24 | 31 to 35 |
| Python now | 20 to 22 | 24 to 26 | 46 to 48 |
| Go | 0.54 to 0.68 | 0.59 to 0.83 | 1.7 to 2.4 |
| Rust | 0.34 to 0.44 | 0.39 to 0.54 | 1.3 to 1.8 |

**Python pays up to half more.** `json` is written in C, and the columns are not. It is that little only because the usual event gets an encoder of its own for the tape, and an event that changes nothing takes half the time it did.
Its ids were `a#3.0`, with a prefix for each event, and now count the messages.

**Bytes.** The longest event above takes 8.7, against 154 as JSON, neither compressed. Question 8, for 347,312 events of the six largest logs of a payments run, whose JSON has 86 bytes an event, and 12.9 under zstd:

| events a block | 1 | 128 | 512 | 2,048 | 8,192 | 32,768 |
| --- | --- | --- | --- | --- | --- | --- |
| bytes an event | 67.7 | 11.5 | 10.1 | 9.6 | 9.4 | 8.9 |
| under `zstd -1` | 10.5 | 6.0 | 5.4 | 4.9 | 4.5 | 4.0 |

A tape of 256 KiB holds about 3,800 of those, so its blocks are 6% larger than the largest, or 17% under zstd. 512 such tapes take 128 MiB. It is the size in all four libraries.

**`generate --encoding columns` converts its JSON in memory,** since half of its simulators write their lines as text. So it shows nothing of what a simulator saves: 2 million events of 512 processes take 5.8 to 6.3 s of CPU and 9.9 MB,
against 3.2 to 3.4 s and 26.8 MB as compressed JSON. `LogWriter` could feed the encoder directly for the payments and sharded shapes.

**Go and Rust keep no state.** Leaving out unchanged values and telling duplicates would need a decoder of columns in each, for resuming. A simulator knows both.

**Tests.** `conformance/` gives the four the same lines, has `cutcheck convert` and `verify` read them back, kills each writer 24 times at random moments, and has each seal and resume the others' logs.
Three bugs planted in the Go library failed three of those tests: a wrong commit, no open block, and a sealer that cuts off anything.
Reading the steps again found one flaw that no test had: an event too large for an empty tape left two uncommitted blocks, which a sealer would have refused. It now overwrites the open block.

## Python, again

Each event is encoded twice, for the tape and for its block. Packing the tape's columns with prepared structs, gathering a block's columns by comprehensions, and splitting ids without patterns were timed only together. Microseconds, in three turns of `bench/log_cost.py`:

| | set | map key | receive, set and send |
| --- | --- | --- | --- |
| 3.1 | 12.1, 12.4, 14.2 | 13.4, 14.1, 16.0 | 25.0, 21.4, 21.9 |
| before | 12.7, 12.0, 11.2 | 13.8, 13.5, 15.9 | 24.8, 29.0, 28.7 |
| now | 9.6, 9.9, 12.2 | 14.5, 13.8, 15.2 | 24.1, 24.9, 23.6 |

With four busy JVMs beside it, the last kind had still taken 1.6 times as long as 3.1's, before the change to ids.
