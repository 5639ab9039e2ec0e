# Questions that nobody had in mind

The join was built on payments and Raft, and passed the questions that it was built on. That says little about a third
system. So someone who had read only the contract, and none of `detect`, `verify`, the cookbook or this journal, invented
two: a partitioned message queue with consumer groups, and a leaderless quorum store with read repair and hinted hand-off.
Fifty questions about each were written in English, then spelt once, and never respelt. They are in `bench/systems`,
each with its simulator.

Each system ran twice at 512 processes and 2 million events: healthy, and with all its bugs switched on. Each question was
asked alone, on one thread, with the default budget. The times are of one run each on a busy machine, with certifying and
without reading.

| | blind, at 863238f | afterwards, at 02d5acb |
| --- | --- | --- |
| can be expressed | 98 of 100 | 98 |
| decided on both runs | 97 | 98 |
| and confirmed in full | 96 | 98 |
| over 10 s | 5 | none |
| contradict one of the 72 known answers | none | none |

**The first column is the honest one.** The second comes after the rules were changed for these very questions, so it
shows only that the gaps could be closed by general rules. The other 124 verdicts have no truth from the simulator, and
rest on the checker.

Linearizability and cycles of any length can't be expressed. The five slow ones, on the healthy run:

| question | blind | afterwards | the gap |
| --- | --- | --- | --- |
| `record_twice_in_a_log` | `incomplete`, 35 s | 1.2 s | keys were found by key only, never by their value |
| `commit_past_the_watermark` | 40 s, not confirmed | 3.6 s | a maximum over a key's holders became a cross product |
| `stale_read_causal` | 59 s | 3.5 s | a hot key was bound before a one-to-one link |
| `stale_read_by_clock` | 45 s | 3.4 s | the same hot key, under a maximum |
| `acked_write_lost` | 20 s | 1.3 s | a key with many changes was taken to have many holders |

## What this does not show

- One person wrote the questions and the logs, so the logs have just the fields that the questions need.
- Only nine questions are `definitely`, and most of those are true at the end of the run, so they try its rules very little.
- No question used a bound on skew.
