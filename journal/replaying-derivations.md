# Replaying derivations quickly enough to certify everything

The checker of 1.0 was told almost nothing ([proofs](proofs.md)), and found each argument again by splitting cuts. On a full-size yardstick run
its 32 verdicts took 8.3 s with it and 1.8 s without. On the flat payments run it ran out of steps on four per-shard questions. To be on by
default, it had to cost at most 0.6 of a plain check, and to take maps, history and skew as well. Unless it says otherwise, a time here is one
thread's on a busy shared machine, at 512 processes and 2 million events, and is good to about a third.

## What a derivation is allowed to be

The checker is written by someone who has not read the engine, so the two write a predicate out differently. A step that quoted a formula
could not be matched. I weighed three ways, on paper:

- **Replay strictly**, and call a step that does not fit unconfirmed. Every difference between the two normal forms becomes a gap.
- **Pool the hints**, and let the old search try each flow on each sum. That is 1.0 again, and hundreds of windows make it quadratic.
- **Let every step be a sound split, whatever its hints say**, and give what it leaves to one general procedure. I built this.

So soundness is a property of each step alone, and can be fuzzed with arbitrary trees of steps. Steps that carry no hints are not told apart at
all. The price is that "searches only where the engine searched" is true of the cost and not of the code: a step that misses falls back on splitting.

## Where the time went

**Bounds in all windows at once.** The old checker restricted the term anew for each of thousands of boxes. Now a chain of events gives all its
windows in two passes, and interval arithmetic goes through them one operator at a time.

My first form kept each window's two cuts, 512 states each. I had guessed that chains would have a few thousand events. The engine's chain for sums
is a longest path, of 292,462, so that did not fit, and `credits_near_peak` ran out of steps after 10 s. Keeping two numbers for each *event* costs the
same for any chain, and made sliding maxima and messages simpler too. The first form was replaced before it was committed.

**Passes over the run.** One pass takes about 25 ms, and they were 40% of the checker's time. The join rule labels events against a longest
chain anyway, so sums and pair bounds now try those windows first, and need none of their own on the yardstick. I considered compiling the order into a
flat list of edges to make each pass quicker. With five passes left, building the list would cost about what it saves, so I did not.

| warm, ms | before | after |
| --- | --- | --- |
| `credits_near_peak` (also: a sum of one field no longer groups messages by it) | 181 to 215 | 50 to 75 |
| `lag_spelled_out` | 99 to 132 | under 15 |
| all 32 | 813 to 918 | 555 to 629 |

**Grounding.** All pairs of 512 processes are 262,000 terms before any rule starts. Equalities are now hash joins, an inequality over pairs is one
shared maximum, and a key visits only the processes that ever have it. `bank_total` has one small product for each transaction. Expanding each on the
grid of its few changes, by mixed differences, needs no algebra on terms, and the products cancel: about 0.5 s, of which two thirds is grounding.

**Small groups.** A disjunct about one shard is swept on that shard's own messages. `leader_completeness`, `state_machine_safety` and
`committed_on_quorum` went from out of steps to confirmed, before the join rule took them over.

## The result

Six yardstick runs on one core of a virtual machine that ran nothing else, start-up included, plain and certified in turn. All 192 verdicts were confirmed in full each time.

| commit | `--no-certify` | default | ratio | resident MiB |
| --- | --- | --- | --- | --- |
| `abb4abd`, before the chains were shared (six times) | 14.0 to 15.0 s | 23.1 to 25.8 s | 1.54 to 1.79 | 770; 1,570 to 1,770 |
| `742466c`, other seeds | 13.1, 13.2, 13.1 s | 23.2, 20.8, 20.2 s | 1.77, 1.58, 1.54 | 700; 1,520 to 1,610 |

So the median is just inside the bar of 1.6, one timing of three is not, and the far goal of 1.25 is missed. Certifying also doubles the resident memory,
which is mostly short-lived arrays of a run's length. On a busy machine about a fifth of the extra time was the compiler's. Two settings that make the
collector grow the heap less (`MinHeapFreeRatio`, a later start of marking) gained nothing that showed above the noise.

All 34 questions of the flat payments run, all 10 of the hard sums and all 87 decided queries of the corpus are confirmed in full. So were all
96,699 decided verdicts of 50 rounds of random queries with maps, history and skew on tiny runs. On 78 runs of up to 300,000 events, 11 of 14,387 were not:
eight searches, and three that equate a `min` or `max` over messages in flight with a constant. I have not looked into those three.

## What went wrong

- **A false claim was confirmed.** After a flow bounded a sum of messages, I stored the tighter bound in the term itself. The slice then took it for the
  sum of the messages' positive weights, and forbade messages that could be in flight. `ForgedProofsTest` caught it before it was committed. Bounds
  from facts now sit on a wrapper. `ArbitraryDerivationsTest` was written because of it; of eight bugs planted by hand in eight steps, it caught all.
- **Facts that contradict each other** made a sum "any value", which is sound but left the case open. They now close it.
- **Work that the meter did not see.** Comparing two equal lists of 50,000 weights at each leaf took 7 s and almost no steps. Equal lists are now one object.
- **Narrowing windows to the slice** always, in case it helped, cost 0.4 s on `retry_budget`, which holds without it. It is now the last resort.

## Size

The aim was a checker smaller than 1.0's 4,100 lines. That is missed by far: without the readers and the join rule it has about 9,000, imports
included. A quarter of that is grounding, which now also covers maps, states and several clauses. The rest buys speed: the old checker was small because it had one
slow rule for everything, and the planner has more kinds of step than it had methods.

## Grounding the join's formula

Grounding was a second translator of the syntax tree, with its own index of maps and its own rules for keys and strings. It now writes out `JoinFormula`, from the tables that the
join has built anyway. The formula is compiled once into closures, where the old code looked each node up in a hash table for every tuple. Messages and earlier states are
grouped in one way, which replaced running totals and the skipping of states that read alike. The package went from 1,850 lines to 1,390.

I wrote 28 new questions about events, histories, keys and laws, and asked them before and after. None lost its confirmation, and two gained it: a count of messages by a variable of
their senders, and a sum of maxima for each key. In the second a maximum had been matched with another key's staircase, which bounds it too, but not tightly.

- **The guard caught two losses** before the change was kept. `count(…) in [10, 11, 12]` had become a sum of three conditions instead of their `or`, which no step could take apart. And a
  comparison with a shared aggregate was built anew for each process, so 4 cases became 512.
- **Remembering too much** then cost `q35` a third: its comparison of a record's offset with a watermark was filed under both, and never asked for again. A formula around an aggregate
  is now remembered only if it reads nothing else of the names.
- **Slower:** comparing each earlier state of a process with its present one, inside a count, is quadratic in the process's changes. It was before too, but one such question went from 8 s to 22 s on a busy machine.
- **Could not go:** the projection of a term onto the processes of a searched schedule. Taking only their disjuncts lost `definitely max(…) - min(…) >= 2`.

## One run, and an audit

The checker had two implementations of a run: a view of the trace for `check`, and for `verify` one that its own reader built. The second was 950 lines, and since the first had to be
as poor as the second, the checker sorted maps and timestamps again although the trace had done so.

| option | lines | `verify` would catch a wrong trace |
| --- | --- | --- |
| two readers and two runs | 1,400 | yes |
| the trace alone | 250 | no |
| the trace, and an audit of it against the raw logs | 870 | yes |

Chosen: the audit. It reads the logs with other libraries, and compares them with the trace through the very methods that the checker calls, indexes included. `check` does not run it, so
there the engine and the checker now share the trace's index of maps by key and its ranks of timestamps, as they already shared its columns. A rejection is now confirmed by the reader
that made it, and was only ever confirmed in part.
