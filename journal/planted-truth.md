# Knowing every verdict of a generated run without checking it

## The problem

A night is scored against the truth of 20,000 runs with 32 queries each, and the truth must not come from the checker.
Planting a `held` is easy: script the cut. The hard half is `never_held`. On the yardstick, most queries are never held
only by luck (128 replicas are not all busy at once because that is unlikely), and the peak of credits in flight is known
only by running a flow. Luck is not a truth, and at 2 processes it runs out. The near miss is harder still: the largest sum
over all cuts has to be exactly the threshold, in a suite that is the same for every run.

## Options for bounding a sum

Only the last was built. The others fell on paper.

| option | why not, or why |
| --- | --- |
| Set the threshold far above the traffic | The checker's first cheap bound settles it, so the night would run no flow and flatter us |
| Let balances be the bound: nobody pays more than they have | The sum of each process's own maximum is then exact, so again no flow |
| A window of unacknowledged credits for each sender | Sound, and needs a flow, but each payment costs an extra message and event, which changes the mix, and it bounds this one sum only |
| Compute the maximum with a second flow solver | That is checking, and costs as much as the run being measured |
| **Hidden tokens that ride on the existing messages** | Chosen |

A node may raise a sum only by spending tokens that it holds; lowering the sum earns them back; and every delivered message
carries half of its sender's spare tokens. None of this is logged. At any consistent cut a token is in exactly one place,
so the sum can't exceed the tokens issued. The tokens' paths are a feasible flow, so the generator writes the dual
certificate first and then hides it, and the checker has to find one for itself.

The surprise was that this one small class covers conjunctions too: "never all k busy" is a count with k - 1 tokens. Seven
token budgets keep eleven of the queries false. With 9,999 credit tokens, the exact near miss is a scenario in which every node
pays out all it holds and one overspends by 1; by 2 for the violation.

Every other truth comes from short scripted scenarios that background traffic never interrupts, so the only messages that order
their events are their own. Scenarios that don't fit a short run are left out, and the invariant then gives the answer.

## Wrong first ideas

- I first let the second replica take the expired lease out of the blue. That is concurrent not just with the last holder
  but with any earlier holder it hasn't heard from, which changes the truth of `stale_holder` and `held_and_granted`. It now
  hears a heartbeat first, and the news of the release straight after.
- `definitely all(p.committed >= 7 ...)` can't be made avoidable and look fine in timestamp order while `committed` only
  rises: the full cut would satisfy it. The violation needs a replica that loses the batch for good, so batch 7 is the last.
- For the hot region, "all values even, target odd" would do as a haystack without a needle, but a search that reasons about
  common divisors drops it at the root. Values are now 0 or 1 above a multiple of 101, and 2 above only in the needle.
- The yardstick's timestamps tie in threes. With ties, "invisible in timestamp order" has no one meaning, so ours never tie.

## Evidence

- Brute force agrees on all 32 queries of 150 short runs, with each planted thing seen both ways, on long two-process runs
  and on every shape (`GeneratorTest`).
- The detector agreed on all 247,359 verdicts of about 7,700 runs of 2 to 81
  processes and up to 20,000 events, and on all 768 of 24 full-size runs: 20 seeds and the four extreme shapes, in a 768 MiB
  heap (`bench/planted-truth`).

Is it as heavy as the yardstick? One run of each, 512 processes and 2 million events, same build, on a busy machine:

| | generated, seed 1 | yardstick, seed 1 |
| --- | --- | --- |
| JSON, compressed | 169 MB, 27 MB | 176 MB, 27 MB |
| the two queries on credits in flight | 500 and 153 ms | 405 and 263 ms |
| the whole check | 4.4 s | 4.5 s |

It differs in that payments are small at 512 processes (the limit of 10,000 is shared by all), and there are only 7 batches.

## Speed

A full-size run takes 1.2 s on one core once the JVM is warm (1.17 to 1.25 s over four), and 2.0 to 2.6 s as a fresh
command. The aim was 1 s. About 0.4 s is zstd at level 1 and a fifth of the rest is writing digits. A night of 20,000 is
then under 7 core-hours, or 24 s on each of 1,000 machines, before the clock starts; so it was left there.

## Keys, history and time (2.0)

The new violations went into a second system, `--shape sharded`. Adding them to the payment cluster would have changed the logs
of every 1.0 seed, and its suite. The method is the same: a background that breaks nothing, and short scenarios that each break
one invariant or miss it by one step or one millisecond.

Each clock is ahead of true time by a fixed 0 to 10 ms, so the order of writing is a schedule under `skew = 10`, and a scenario
makes time pass by moving all clocks. A successor that waits 11 ms by the timestamps is then after the last holder in every
schedule, and one that waits 10 is not. The truth agreed with brute force on 30 small seeds; that took three minutes, so the test
keeps 12, and evaluates the joins that stay true only at the last cut.
