# Reading what producers write

**Problem.** The importers were written from the formats' descriptions, and real files differ. Some were refused. Worse, some were read wrongly:
an unreadable status was 0, and one ShiViz file gave all its 2,001 events the text of the next.

**OTLP's JSON.** It had a decoder of its own, which asked for each field with a default. So whatever it did not expect was zero.

| option | result |
| --- | --- |
| check each field by hand | not built: the next field is forgotten again, and the two encodings had already drifted apart |
| protobuf's JSON parser | not built: it takes hex ids for base64, and either refuses or ignores all unknown fields |
| **fill the protobuf message from its descriptor** | each field is read, refused with its path, or doubted as unknown. One `SpanReader` then serves both encodings |

That also reads `snake_case`, base64 ids and enums by name, with no code for any one field. The Collector's files needed only the layers in the right
order: it compresses each request and puts the length outside.

**ShiViz's layout.** A file's first two lines are now its pattern and delimiter. But the same shift happens without them: a file with the text before
the clock, read with GoVector's pattern. So three known layouts are tried. My first rule took the one that skips least. That can choose wrongly for
a GoVector log with a banner and messages of several lines, and a GoVector log that is cut off fits the other layout perfectly. What shows a
shift is the ends: the first or the last event has no text. Four of five real logs now import with no `--pattern`; the fifth is refused.
The two whose cuts I counted again have the known numbers, 530,195 and 1,541,953.

**Executions.** GoVector marks an execution in each process's file, each with its own date, so titles can't match them up. The nth part of each
process is taken, and the import is refused unless all have equally many.

**Files beside the logs.** `b.ndjson` and `b.JSONL` earn a warning, by their names. Looking into every file would catch `b.json` too, but a bucket's
objects would all have to be fetched, and the contract says that other files are ignored. A manifest catches any name. macOS's `._` files are told by their first four bytes.

**The cookbook** had assumed what its small examples happen to have: ids that are unique across clients, one call at a time, every write answered, and no repeated
answer. Five recipes no longer do. On a healthy run of 240,000 events the four that changed most are confirmed in full, in 0.3 to 1.0 s each.
