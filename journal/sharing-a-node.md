# Sharing a node among classes of work

## The problem

1.0 admitted work by strict priority and let it run to the end. Re-checks had the uploads' priority, so 60 runs against three
endless queries stalled five nodes for 11 minutes. Long searches kept their two places for ever. `?proofs=true` ran a whole search at
top priority, for a client that might have gone. Nothing could be stopped short of deleting the run.

## The design

The engine and the reader now call a safe point every few milliseconds, so work can be *paused* with its memory, which costs nothing,
or *preempted*, which frees the memory and costs a reload and whatever came after the last checkpoint. The scheduler pauses freely and
preempts rarely.

- **Cores** go by stride scheduling over five classes, in slices of 50 ms. Work that gets a core starts at once and does not wait for
  the loser to reach its safe point, so a stretch without one delays nobody.
- **The weights** follow from the bar. At 70% load, waits grow roughly as 1 / (share - 0.7), so uploads need about 85% to stay within
  three times their undisturbed wait.
- **A person's query** would then get 4% of a busy node. So ad-hoc queries and reads outweigh uploads while a token bucket lasts. One that
  proves long empties the bucket, since more like it are probably waiting.
- **Within a class the newest request goes first**, until it has had a minute, and one slice in eight goes round robin.
- **Turns double** each time that a question is preempted, so that planning and checking, which have no checkpoints, end too.

Thought through and not built:

| option | why not |
| --- | --- |
| only `nice` values, with a thread for each class | works only on Linux, a thread can't get its priority back, and it frees no memory |
| round robin among long searches | a 17 s search behind eight endless ones, on 30% of a core, needs 510 s |
| least attained service | the same, once the endless ones have had less than 17 s each |
| shortest remaining time, from the search's estimate | a search that is stuck in a hot region reports a large share done |
| lowering a budget to the operator's cap | the verdict would depend on a node's flags. A larger budget is refused instead |

## What the simulation found

`SchedulerTest` plays 2,000 seeded mixes of work in virtual time. It found two loops in my first version, each of which preempted and
readmitted the same work for ever: a helper that came straight back while others still waited, and, when a large upload needed
the memory of two long searches, the first of them being readmitted before the second had left.

## Cancelling

A cancelled verdict is a letter in the check's record, and the job leaves its queue in the same transaction. So cancelling survives
crashes, and needs no word from the owner. The owner is told at once, and also looks every 2 s. Jetty does not read a connection while
its request is being handled, so a read that computes looks for the end of the stream itself, five times a second.

## Measured

`bench/interference.py`: five nodes, each pinned to a core with the heap of a 4 GiB machine, their data in memory, on one full-size
yardstick run. **Other work ran on the same cores**, at a load average of 20 to 50, so the uploads' real load was sometimes well above
70% and sometimes below. Each version was run once.

| | first version | now | bar |
| --- | --- | --- | --- |
| slowest 1% of waits, undisturbed | 2.1 s | 7.7 s | |
| with 60 runs re-checked against three endless queries | 2.53 times that | 2.17 | 3 |
| with 40 endless ad-hoc queries | **4.08** | 0.76 | 3 |
| a search of 16 to 20 s, during each | **273 s, 187 s** | 105 s, 114 s | 180 s |
| from `DELETE` to a free core, longest of 21 | 1.04 s | 0.49 s | 2 s |

The first version gave long work a weight of 4 and the newest request four slices in five. It also kept the boost during a flood: the
first query ran boosted for seconds, and later ones drew on the bucket as it refilled. A ratio under 1 shows how much of the second
column is noise. It meets the bars, but should be repeated on a quiet machine.

On real one-core machines, a cold node took over 10 s for single questions of an ordinary suite, which made them long and left their runs
waiting a minute. An upload's question now has 18 s on a full-size run.
