# Sums: bound first, and solve flows only where the bound allows

**Problem.** `possibly sum > K` is a maximum-weight closure. The design's trial took 0.7 to 1.3 s for one at full size,
a yardstick suite has five, and a whole run should take about 1.6 s. The aim was 0.4 s for all of them together.

**Result.** The yardstick's six thresholds on five sums take **0.14 to 0.22 s together** (eight runs, three times each,
warm; the first, cold, took 0.37 s and one other first try 0.30 s). Most of that is not flow at all.

Figures are milliseconds on one core of a busy machine, for 2 million events; the same code varied by up to 1.5 times.
Unless it says otherwise the problem is in-flight credits on yardstick seed 1, at 512 / 64 processes, whose maxima are
57,644 / 8,851. `bench/Sums.java` repeats the final tables, and `bench/topologies.py` writes the hard shapes.

## What is built

1. A glance at the first 65,536 events of the sweep, for an early witness.
2. The **ceiling**. Pick one well-connected chain of events, the hub, and date every cut by how much of it the cut holds
   (its tick). One column of vector clocks, forward and backward, confines each process to a range of states at each
   tick. The sum of each process's heaviest state in its range bounds every cut of that tick. That is a sliding-window
   maximum, with no graph. The clocks (`Timeline`) do not depend on the weights, so all sums of an order share them.
3. The whole sweep, as a lower bound.
4. **Boxes.** Only stretches of ticks whose ceiling reaches the threshold are contracted and solved, each on its own.
5. A large box, or the whole order when a proof is wanted, is solved by pseudoflow in a **sliding window**.

Each step depends only on the order, the weights and the threshold, and what is remembered can only skip work that
would find nothing. So a witness does not depend on earlier questions.

## Solving the whole graph

Contraction leaves 408,000 nodes and 1.2 million arcs, numbered in topological order. Building that takes about 80.

| solver | 512 | 64 | bound reached, 512 |
| --- | --- | --- | --- |
| the design's trial: OR-Tools after contraction | 4,300 | 3,700 | exact |
| the design's trial: highest-label pseudoflow | 700 to 1,300 | 650 to 1,200 | exact |
| FIFO push-relabel with global relabelling (commit e03b3c0, removed in b7d613d) | 3,170 | 3,390 | exact |
| highest-label pseudoflow, topological numbering | 710 | 540 | exact |
| shortest augmenting paths, node by node, deficits carried forward | 940 | 850 | exact |
| the same, each search cut off at 100 nodes | 160 | 150 | 593,238 |
| pseudoflow in windows of 4,000 new nodes, no overlap | 100 | 100 | 223,173 |
| windows of 1,000, overlap 500 | 130 | 180 | 58,120 |
| windows of 4,000, overlap 1,000 | 190 | 190 | exact |
| windows of 8,000, overlap 4,000 | 290 | 230 | exact |
| windows of 32,000, overlap 16,000 (labels from 0 and 1, not from distances) | 490 | 350 | exact |

The augmenting-path rows were a 15-line experiment and were never committed. IBFS and stronger contraction (dropping
overtaken messages) were not tried: after the ceiling there was too little flow left to gain from.

The windows work because a deficit that is left behind is pushed forward along the longest path, where nearly every later
node can reach it. I expected to need an overlap of the longest silence of any process, some 20,000 nodes, and a costly
repair. A thousand nodes gave the exact maximum. We use 4,096 and 2,048, and a last pass over all nodes (about 20) checks.

## Not building the graph

Five graphs at 80 each were the whole budget before any flow, so faster solvers could not be enough. I meant the ceiling
only for thresholds far above the maximum, and guessed that it would be 1.5 times too high for credits. It is 8% too high:

| sum | maximum, 512 | ceiling | maximum, 64 | ceiling | time |
| --- | --- | --- | --- | --- | --- |
| credits in flight | 57,644 | 62,126 | 8,851 | 9,840 | 18 to 29 |
| fall of zone a's balances | 36,122 | 37,047 | 19,366 | 19,375 | 13 |
| busy processes | 307 | 322 | 49 | 51 | 12 |
| one inbox | 12 | 12 | 23 | 23 | 2 to 6 |
| one channel | 3 | 3 | 4 | 4 | 2 to 6 |

The yardstick's near-peak threshold, 62,480, happens to lie just above this ceiling, so that figure flatters us. What
matters more is that at nine ticks in ten the ceiling is below the true maximum. Even the closest threshold needs only a
part of the run solved, and the cost rises smoothly as the threshold nears the maximum:

| weights, 512 processes | max / 5 | max | max + 1 | max + 10% | proof of max + 1 |
| --- | --- | --- | --- | --- | --- |
| credits | 0 | 92 | 178 | 21 | 350 |
| credits, 64 processes | 0 | 61 | 96 | 37 | 306 |
| credits, on a slice without a quarter of the local states | 0 | 23 | 19 | 6 | 411 |
| messages in flight | 0 | 42 | 37 | 25 | 410 |
| one inbox | 0 | 14 | 2 | 2 | 194 |
| flags | 0 | 22 | 69 | 8 | 257 |
| noise on every event | 40 | 56 | 54 | 43 | 587 |

Add the timeline once for each order: 85 to 135. It is now the largest part. Three ways to speed it up failed, against 80
to 89 at the time: a sweep without the branch on "has an edge" (112), tight branch-free loops with a gathering pass
(74 to 81, and without groups or second edges), and moving a frontier along the hub (101 to 112).

## Other shapes

| shape, credits, threshold max + 1 | time | why |
| --- | --- | --- |
| no messages; a million in flight; one process with nearly all events | 4 to 23 | the ceiling is all but exact |
| one causal chain | about 200 | 1,400 to 2,200 at first; see below |
| 256 equally busy processes; four islands; 128 couples | 300 to 600 | the ceiling is loose, or the hub hears only its island: windows |
| a ring of 256 | 800 to 1,600 | news is slow, so boxes are large and windows lose flow |
| a one-way pipeline of 256 stages | 2,800 (5,900 for noise) | no hub exists; **a miss**, see below |

- **The chain.** The first hub was the busiest process, with at most 65,536 ticks so that clocks fitted in 16 bits. On a
  chain that blurs 31 events or more into a tick, every tick is suspect, and nothing contracts. Now the critical path
  competes to be the hub, and every hub event has a tick. That costs the yardstick about 25 and 8 MB.
- **The pipeline.** Carrying deficits along the longest path sends them downstream, where nobody upstream can reach them.
  Repairing that took 9,500 to 12,300, against 1,500 to 2,000 from no flow at all. So the repair gets 8 steps a node, and
  then we start afresh. That costs the ring, where the repair was the quicker way, up to twice its time. The pipeline is
  a two-dimensional grid and stays 10 to 30 times slower than the yardstick's closest threshold. Push-relabel took 3,800.
- **Restarting pseudoflow** from true distances, as a guard against slowly rising labels (in b7d613d, removed in f50a38e),
  never helped by more than noise on 15 problems, and took the pipeline from 4,000 to 19,000.

## Proofs

The flows of overlapping boxes do not add up to one flow, so a proof solves the whole order in windows: about 350 a sum,
against 20 to decide it. A checker that computed the ceiling itself, and took a flow for each box, would make proofs about
as cheap as verdicts. That is the next thing to try if certifying every verdict should become the default.

By the sizes of its arrays, a solve of the whole order needs about 70 MB on the yardstick, and about 230 MB where nothing
contracts (2 million nodes, as on the chain).

## Second round: one network, and no array of weights

The sections above describe the first version. It had three ways to build a network, two solvers of boxes, and an array of two million
weights for each sum. Each flow also allocated bit sets for the whole run, however small its window. Commit 122ef7fa replaced those.

- **Weights stay step functions.** The ceiling and the sweep now cost the sum's changes. The sweep weighs 32,000 evenly spaced cuts in
  place of all, so the glance went. A spike that it misses is found by the windows.
- **One `Contraction`.** The exact network and [the sparse one](counters.md) differ only in which events are nodes. Both round a receipt
  forward and a send back, and both now drop a message that brings no later news of its sender.
- **The cycles of a slice stay in the network.** They had been contracted, and the flow routed through them afterwards, in 140 lines.
  I expected a large cycle to be slow. A slice in which no message at all is in flight took 0.8 s before and after.
- **A maximum comes with its proof**, in one pass over the windows. It need no longer be the least of the heaviest cuts.
- **`valley` uses the same solver** (83284500), and got 10 to 20% faster by it.

`bench/Sums.java` on the yardstick, in ms, one try each on a busy machine, old and new at the same time:

| weights | max / 5 | max | max + 1 | exact maximum |
| --- | --- | --- | --- | --- |
| credits | 0 to 12 | 166 to 118 | 227 to 209 | 218 to 161 |
| credits, on a slice | 0 to 3 | 42 to 22 | 53 to 24 | 47 to 23 |
| flags | 0 to 0 | 29 to 12 | 64 to 58 | 85 to 65 |
| one inbox | 0 to 0 | 14 to 1 | 2 to 0 | 5 to 1 |

### What went, and what each cost

Each was switched off, and the guard run, before it was deleted.

| mechanism | without it |
| --- | --- |
| the last closure and the last window, kept for the next question | a second threshold of one sum builds its ceiling again, in about 15 ms |
| a random walk for an exact sum | nothing on the guard. `sum(3 * m.credits + 1 for m in inflight) == 150001` now needs the search: 1.6 s, for 0.3 |
| `span`'s split of a sum with few values | nothing on the guard. `span` itself stays: `holder_with_the_longest_queue` is `incomplete` without it |
| `chain`, a rule for mutual exclusion (eb2886ea) | 40 ms of a yardstick run when warm, but 140 with the quick compiler. [The latest receipts](counters.md#second-round) won that back |

These were tried and stay:

| mechanism | without it |
| --- | --- |
| `direct` for any sum around one process | one spelling of `backpressure` takes 8 s, for 1.2 |
| `InboxCeiling` | deciding `backpressure` takes 340 ms, for 150 |
| `BalanceRule` | Tollgate's `q03` takes 14 s, for 1 |

One way to collect a sum's changes (`EventChanges`, 47e0a0f7) replaced a dense and a sparse one. I had hoped that adding up one process at a
time would be faster too. It was not: filing the changes by process costs what the cache misses did.
