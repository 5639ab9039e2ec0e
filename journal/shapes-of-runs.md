# Cliffs that come from the run, and not from the question

**Problem.** [Respelling questions](cliffs.md) finds one kind of cliff. But all our full-size runs have 512 processes, whole milliseconds, short ids and compact JSON, and a user's need not.
So I kept the suites, and changed the runs. Figures are single trials on one core of a busy machine.

## The spelling of the logs

A warm read of 400,000 payments events took 0.30 to 0.37 s as the simulator writes them, and the same with spaces, sorted keys, UUIDs, nanoseconds or fractions of seconds.

| also | seconds |
| --- | --- |
| gzip; `\u` escapes in each label; 110 bytes of `meta` a line | 0.44; 0.46; 0.48 |
| a different label for each event | 0.67 to 1.3 |
| the keys of each object in a random order | 0.94 |

None of these is a cliff, and nothing was changed for them.

## Two cliffs

| run | cause | cure | before | after |
| --- | --- | --- | --- | --- |
| `ts` with a fraction, and one question with a `skew` | the checker made two `BigDecimal`s for each comparison, and the reader sorted through a comparator | both compare a floor and 18 places, and the sort packs each event into a word | 9.1 s | 1.6 |
| payments on 24 processes, `credits_le_committed` | up to four maxima are multiplied out, here into 625 cases of a pass each. Five or more got one flow | the flow is tried first, and the cases only if it leaves the question open | 17.6 s | 1.3 |

Lowering the limit on multiplying would have been one line. But the cases are exact and the flow is only a bound, so some verdict would have been lost.

Tollgate, the queue, the quorum store and fulfilment on 24 processes, and all five systems with fine timestamps and a skew for every question, had no further cliff, and every verdict was confirmed.

## The other commands

On a buggy payments run, `check` took 12 s with `--json`, 14 with its diagnoses and 16 with `--html`, and `inspect` took 7. Two stood out:

| | cause | cure | before | after |
| --- | --- | --- | --- | --- |
| the report with `--proofs` | a witness's schedule changed process at nearly each event | a process goes on while it can | 1.19 GB | 0.48, still without the one question with a skew |
| the diagnoses of a buggy Tollgate run | two broken laws were followed along the timestamps by a join, until its 10 s were over | after a short try, the run's end is tested | 23 s, and no answer for those | 7 s |

The schedule's format is the contract's, so it stays large. `verify` took 47 s and 5 GiB for the larger report.

## Left

Where nearly every event has a time of its own, a skew has about as many ticks as the run has events. Building that order takes both sides 1.5 s together, nearly all in scattered loads,
and a flow under it costs the checker up to eight times the steps. Keeping the timestamps by rank might save a third of the 1.5 s, for 16 MB; I did not build it.
