# The checker sweeps its windows

## The problem

Confirming a hard peak took the checker 4 to 28 s. It restricted the predicate at every other halving, and then encoded and probed each window afresh.

| share of the windows' samples | exchange | edge cache | block store | stream processor |
| --- | --- | --- | --- | --- |
| writing out | 9% | 23% | 3% | under 4% |
| restricting | 19% | 41% | 40% | 13% |
| encoding, probing and solving | 53% | 26% | 43% | 75% |

Each peak allocated 1.2 to 6.8 GB.

## What is built

- **One term whose bounds follow the window** (`SlidingCondition`). An index gives the leaves that read each event. A move tells those, and passes changed bounds up. Wide terms keep a set of their open operands.
- **Cliques with no clauses** (`Rises`, `CaseOrder`, `CliqueBound`). The open addends become cases, which are ranges of states. One pass over the window, with a bit for each case, finds which are over before others begin. `maxsat` covers them, and `BoundReplay` checks the cover as before.
- **The old encoding** gets the windows that are left, written from the open parts alone (`OpenPart`).

On 4.0's proofs, 98 windows of the four systems still went to the encoding, of about 6,800. 95 of them are of one peak, the tenants writing.

## Measured

The checker alone, on 4.0's proofs, with the launcher's options for one core. Old and new ran side by side on two cores, at a load of 45 on 32 cores. Seconds are the process's CPU, so all are longer than on a quiet machine.
The first question of each system also pays for the run's tables and clocks.

| system | seconds before, in each run | after | the dearest peaks: seconds (GB allocated) |
| --- | --- | --- | --- |
| exchange | 24.3; 24.3 | 9.5; 8.9 | symbols traded 11.8 (2.3) to 3.8 (0.4); symbols open 7.6 (1.3) to 3.7 (0.6) |
| edge cache | 45.1; 46.2 | 12.2; 12.0 | blocked readers 16.5 (2.8) to 3.3 (0.7); objects awaited 11.2 (2.2) to 2.6 (0.4); stale copies 9.8 (2.2) to 2.9 (0.4) |
| block store | 32.9; 31.6 | 9.8; 10.8 | blocks really short 20.5 (3.5) to 5.4 (0.7); disks in use 6.9 (1.4) to 1.7 (0.2) |
| stream processor | 58.5 | 17.8 | groups in flight 33.8 (6.8) to 8.1 (1.1). The old one ran out of `verify`'s default steps there |

Each change by itself, once, in the order in which they were made:

| change | gain |
| --- | --- |
| the sliding term, with cliques of cases. They were not timed apart | millions of steps: symbols traded 892 to 151, objects awaited 612 to 144, stale copies 316 to 69, blocks short 691 to 115 |
| a rise with over 8 cases first gets a clique of its own | steps: symbols traded 151 to 75, groups in flight 1,020 to 411 (18.6 s to 9.0) |
| a lookup by a changing key skips the values that give 0 | blocked readers 264 to 139 million steps (12.6 s to 4.6) |
| a long "and" keeps each local's stretches in one case | tenants writing, which had always missed, 366 to 144 million steps (5.6 s to 2.6) |
| together: arrays for lists, no lookup of small parts, a plain hash of locals, a changing key's values by holder | edge cache 16.5 s to 12.3, exchange 11.0 to 9.1, stream processor 21.2 to 19.2 |
| several windows as one while they have few cases | on 4.1's proofs, which have up to ten times the splits: stale copies 4.0 s to 2.2, marketable orders 1.9 to 1.3 |
| a missed window of many cases is halved first | on 4.1's proofs: groups in flight 11.3 s to 7.4, with 2 windows for the encoding in place of 10 |

## What failed, or was not built

- **A fixed stride.** Taking 1, 2, 4, 8 or 16 windows as one cost the edge cache 14.0, 12.9, 15.9, 18.1 and 29.2 s. Stale copies like 16, and objects awaited take five times as long with it. What matters is the number of cases.
- **A clique of its own for each busy rise, always.** The tenants then missed 520 of 605 windows. It is now a first try, which backs off.
- **Dividing a long "and" by one of its locals** closed no more windows than dividing it by none, and took 237 million steps against 144.
- **Using the chain's labels for shorter moves** of a closure (64 events, not 1,024) gained nothing that I could measure.
- **Flat arrays alone were not built.** They were estimated at 1.3 times, and the sweep's first version was past that in steps. So there is no loser to keep.
- **One cover that is carried across windows** was not built on this side. The solver's cover of each window closes nearly all, and needs no new trusted code.
- **Wrong guess:** that greedy cliques would leave many windows, as they had left 63% of the groups in flight. The conflict optimiser works on exclusions alone, and left 6 of 1,299.

A cold check has only the quick compiler. There a call through `List`, a capturing lambda and a record's own `hashCode` each showed in `perf`, though JFR's samples hid them.

## What stands in the way

The floor is 0.5 s for a peak: 2 million events at 250 ns. A hard one now takes 1.3 to 3 s on a busy core, and the groups in flight 7.

| part | share of a peak | why |
| --- | --- | --- |
| writing out | 7% to 45% | a tree of objects for each key and process, which is then copied into sliding terms |
| moving the window | 10% to 35% | each reading is visited twice, with two or three cache misses |
| the cover | 7% to 45% | quadratic in a window's cases, and made afresh for each |
| the order of cases | 3% to 17% | windows overlap, so each event is visited about twice, at 100 ns |
| the windows' own cuts | 8% to 20% | each level of halving follows the messages again. For a chain of splits, three passes would do |

A miss wastes the attempt. Of `WindowsTest`'s 12,162 claims, 84 now run out of its 3 million steps, where 74 did. Those that I looked at are all judged rightly with more.

## Tests

`SlidingWindowTest` moves a window at random, in any order, with and without ticks. At each of its cuts it checks the bounds, the open part's value and the rises' weight. Cliques must not refute a threshold that the window just reaches, and two cases must be ordered exactly if no cut has both.

Under it, with eight runs, 638 bugs were planted in the new classes: 425 failed a test, 35 never ended, 145 did no harm that was seen, and 33 were not reached. I read the last 178 (model-labelled).
Most change only steps, sizes or which cuts a case takes in besides. Three groups were holes: an "or" or "and" of compared sums, messages with weights of both signs, and a plain range against stretches. Each got a query; I did not plant all again.
With the first version, the whole claims of `WindowBugsTest` showed 128 bugs of the new classes by a false claim that was confirmed, and 212 by another changed finding. A bug planted by hand in `HeldValues`, which drops a key's last holder, fails `GroundCheckerTest`.
