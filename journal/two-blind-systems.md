# Two blind systems

Does the solver decide whole runs of a system that it never saw? The block store and the stream processor had both been looked at, so neither could say.

## Method

Each simulator and its 60 questions were written from the contract, by somebody who wrote none of the solver but had seen the stream processor's questions. Before the first full-size run they were only checked for syntax and types, on a tiny run with a budget of one step.
That found one slip, a generator without parentheses. `bench/decided.py` then checked ten healthy seeds of each, in turn with 3.1. [The manual](../docs/performance.md#a-system-that-nobody-tuned-for) has the figures.
No verdict contradicted the answers known by design, which are a third of them. The others rest on the checker alone. Runs with bugs were not tried.

## The edge cache, at `7075dbf9`

I expected open peaks, as the stream processor had had four. **All ten runs were fully decided at the first try.** Its processes all ask and answer, so its ticks are narrow; the stream processor's sinks never send.
So it was given to the solver's work as one more system to mend on, and the exchange was written to take its place.

| seconds, in the middle turn | 3.1 | 4.0 |
| --- | --- | --- |
| `most_blocked_readers` | 10, open | 34 |
| `most_stale_copies` | 29, open | 19 |
| `most_objects_awaited` | 32, open | 18 |
| `most_different_cached` | not asked | 8 |
| `most_invalidations` | 33, open in nine runs | 3 |

## The exchange, at `ebc0b891`

**All ten runs were fully decided, in 59 s each, where the bar is 36.** Nothing was changed for it afterwards.

| seconds, in the middle turn | 3.1 | 4.0 |
| --- | --- | --- |
| `most_symbols_traded`, a `distinct` of messages in flight | not asked | 16 |
| `most_symbols_open` | 87, open | 8 |
| `most_marketable` | 45, open | 7 |
| `shares_not_minted` | 9 | 4 |
| `queue_jumped` | 30 | 2 |
| `most_stale_quotes` | 15 | under 1.3 |

## What stands in the way

Peaks that count keys are half of the time or more in both. The figures also include a cold process that reads plain JSON, which a warm node with column logs would not pay; that was not measured.
Two systems by one author are a small sample. The stream processor, before them, had five open questions at the first try.

Both have since been [profiled](hot-paths.md), so neither is blind any more.
