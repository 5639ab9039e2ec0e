# Trying the new forms from the manual alone

## The question

Can somebody who wrote none of it use derived variables, statistics, `select`, holds, the other clients and the page on a real system? The trial had the README, `docs/`, `--help`
and a seeded simulator of a key-value service on etcd's Raft, with five nodes and four clients. The source and the journal were read only after the table below was complete.

| tried | result |
| --- | --- |
| `[derive]`: no send while down, roles as a state machine, open requests, latency | right at the first try. On 103,709 events, `verify` confirmed all six questions in full |
| `finally`, `percentile`, `distinct`, `default=`, `sends`, `receives` | a p99 of 4,892 operations is measured. The batch's page and `compare` show a `finally` as they do a peak |
| `select`, on folders and on a batch | lists all three stuck payments of a run, of which the verdict shows one |
| holds | 57 of 100 runs with `stale_read` fail, 30 of them only in another schedule. All 30 have holds in JSON; one was looked at in the terminal and on the page. Replays are below |
| a failed deadline or "eventually" | names the request and its log line |
| `bundle`, `get`, `--suite` with `--query`, a night from Python, a night with `curl`, the ports of `demo` and `cluster up` | all worked |
| the page, in Chromium, during a batch of 100 | "12 of 100 runs finished, 28 a minute, about 4 minutes left", and nothing in the console |

## Where it misled, or was silent

| what | now |
| --- | --- |
| The manual did not say how to replay holds. Its warning about random numbers was the last clause of the page | three steps |
| It did not say that a held message must pause its receiver | it does; see below |
| `submit --wait` showed no rate or time left | it does, over the last minute, as the page does. `check` has the same bar, and replaces them with its activity |
| The page and the digest said "finally in seed-28" of the run with the highest value | "highest in" |
| They headed the slowest questions "Dearest questions" | "Slowest questions". The JSON key stays |
| The cookbook's `init = { 0 = 0 }` was not explained, and with string ids the error gave no way out | both say which sample to write |
| The cookbook's `down` clashes with a system that logs `down`. The error was clear | the recipe says so |
| The cookbook's contents left out the five recipes | listed |
| A night with `curl` had to be put together from five rows of the API's table | one script in `docs/issues.md`, which was run: exit 1 for a new failure, 3 for a short batch |
| `get` was named only inside a table's cell about `select` | in the log format, with what comes back |

Left as they are:

- The diagram of a `linearizable` failure is not drawn in the order that fails. The call to hold lay to the left of the answer that it must follow. The manual now says so.
- For `linearizable`, "To make it happen" comes before "By the timestamps it did not happen", since it is a part of the reason.
- An error inside a `[derive]` quotes its expanded text, `where derive "waiting" (0: 0) …`, and not the TOML.
- A failed deadline still has "is false for all 3232 events", before the sentence that names the request.

## Replaying holds

Each run that failed only in another schedule was repeated with its decisive holds, and checked with a skew of 0. [The patch and the script](trials/holds-on-etcd) are `pausing.patch` and `pausing.py`.

For `not linearizable`, a hold is a client's call:

| the simulator's random numbers | runs that then fail for real |
| --- | --- |
| one stream, as it came | 2 of 30 |
| a stream for each link, client and node, and for the faults. These are other runs | 33 of 39 |

[The first trial](derived-variables.md#holds-on-etcd) had 10 of 30 and 31 of 37. With one stream the rest of the run is new, so that count is mostly chance; here even the held operation was drawn again.

Holding a message had not been tried. These queries are no bugs, but their holds are messages. The counts are of runs whose decisive holds all have an `id`, with separate streams:

| `possibly` | runs | true when the network delays the message | true when its receiver is paused too |
| --- | --- | --- | --- |
| two leaders at once | 1 | 0 | 0 |
| three candidates at once | 22 | 5 | 17 |
| four answers in flight | 27 | 18 | 23 |

The first guess, and the first draft of the manual's steps, was to delay the message. But a hold delays an event, and so all the later events of its process. A process that goes on without the message
takes its other messages and its timers first, and has another history. The pause did not cover a client's timers. Four more runs had a hold that was no message, and none of those replayed;
the simulator could hold only a message or a client's call.

## The recipes at 2 million events

The bar is a second for deciding and confirming, beyond reading. **Only the state machine meets it cold. Warm, "never after Y until Z" does too. The other three miss it, by up to 3.5 times.**

The run is `examples/machines/simulate.py --seed 41 --clients 64 --calls 10500`: 2,075,800 events on 81 processes, which take 1.4 to 1.9 s to start up for and read. Every verdict was confirmed in full.
The figures are `stats.millis`, on two cores of an AMD EPYC virtual machine with a heap of 3 GiB. Nothing else was meant to run on those two, but the machine's load was 45 to 120 on 32 cores.
"Cold" is `check --only`, three times in turns. "Warm" is the third to sixth copy of the run in one `check --threads 1`. Each was done twice, a quarter of an hour apart, and the ranges cover both.

| recipe | cold, two threads | warm, one thread |
| --- | --- | --- |
| never after Y until Z | 1,033 to 1,434 | 681 to 900 |
| A leads to B within T | 1,844 to 2,513 | 1,279 to 2,085 |
| the same, answered at all | 1,373 to 2,093 | 1,552 to 1,789 |
| a state machine | 550 to 623 | 376 to 505 |
| a sliding window | 1,898 to 2,148 | 1,510 to 2,424 |
| a percentile | 2,652 to 3,174 | 2,562 to 3,142 |
| its limit | 2,922 to 3,542 | 1,883 to 3,150 |

That is about twice [the earlier figures](derived-variables.md#measurements), which had four cores of another machine. To see whether the code had got slower, their commit, 57e1c80f8, was timed here in turns, cold, on their run of seed 7:

| recipe | 57e1c80f8 | now |
| --- | --- | --- |
| a percentile | 2,433, 2,792, 2,972 | 3,184, 3,355, 3,339 |
| a sliding window | 1,871, 1,885, 1,839 | 1,776, 1,967, 1,978 |

So most of the difference is the machine, its load or the two cores. The percentile has also become about a fifth slower, which was not profiled. A heap of 6 GiB changed nothing.
