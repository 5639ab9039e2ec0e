# Ordering spans whose clock is coarse

**Problem.** We recorded five services with OpenTelemetry's JavaScript SDK. Two instances take a correct lock around each of 40
`charge card` spans. 1.0 sorted each instance's events by timestamp, and said that two charges could overlap. That is a false alarm
on the very query that its manual gives as the example.

**What the timestamps are.** Every start is a whole millisecond and no end is, so my first guess was that only starts were wrong,
and that moving each start as late as possible would mend it. The recording says otherwise. Children end up to 0.5 ms after the
parent that waited for them. And in two hand-overs the lock server's grant *ends* before the release that caused it *starts*, which a
later start only makes worse. The SDK adds an exact duration to the rounded start, so the whole span is early, by up to 1 ms.

**Options.**

| | result |
| --- | --- |
| by timestamp (1.0) | `held` |
| ends before starts, within a millisecond | not built: right for the payment services, but it puts every quick grant before its release |
| leave close events unordered | not possible: a process is a sequence, and a process for each span would lose the per-instance variables |
| solve for each span's shift, as difference constraints | not built: it knows nothing of calls that leave the instance and come back, so a guess could make a cycle |
| **one topological sort, with certain and probable edges** | `never_held` |

**Chosen.** Each instance's resolution is the coarsest of 1 ms, 1 µs and 1 ns in which most of its starts are whole. Points at least that far
apart keep their order. Closer ones obey what is certain: a span's own order, a parent's start, a server's end before its client's. Then
they obey what is probable: siblings take turns, a child ends before its parent, and spans ended in the order of their export. The last is
what puts those two releases before their grants. All instances are sorted together, so a probable edge gives way to a call that comes back.

**What new recordings showed.** I then recorded a smaller lock service with the same SDK, on a busy machine. Two faults remained.

- In 1 of 12 recordings a server was descheduled after it had answered, so its span outlasted the call, and the response got no edge at all.
  Now, if the client has a status code, the response leaves as late as the call's duration allows. That is what the ordinary rule assumes too, and it earns a warning.
- In 1 of the next 40, two instances' preferences were in a cycle, and the sort broke it by reordering a third that was only waiting. It now
  follows the waits to the cycle, and gives way there.

After that, those 40 and 40 new ones were all `never_held`, and 10 recordings of a broken lock were all `held`.

**The price.** 295 of the recording's 883 events follow their predecessor only by a guess. The import warns of that for each instance, and
marks each such event in `meta`, where a witness shows it. A real overlap of two siblings that is shorter than the resolution is
lost. Verdicts carry no warning of their own: nearly every recording from that SDK has guesses, and `--strict` would be of no use.
(3.0 reversed that: see [import-doubts](import-doubts.md).)

**Decoding.** Protobuf goes through OpenTelemetry's own classes. JSON does not, because OTLP writes ids in hex where protobuf's JSON
parser expects base64. `--listen` speaks gRPC, the Java SDK's default, in some twenty lines on Jetty's HTTP/2: one unary call did not
seem worth a second network stack in the jar. The tests export to it with the real SDK, both ways, with and without gzip.
