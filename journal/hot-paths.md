# The last profile of 4.0

**Problem.** A stock exchange and an edge cache make about 60 and 35 runs an hour a core, against a bar of 100. Payments misses its bars too. Would small changes close a gap?

**No.** [`engine.patch`](trials/hot-paths/engine.patch) saves the cache 5% to 7%, and nothing that could be measured elsewhere. Its tests ended too late for the release, so it is not applied. **Neither system is blind any more:** both were profiled.

## Where the time goes

JFR, on one cold `check` of seed 7701 with one core. The machine's load was 45 to 140, so trust shares more than seconds.

| share of the samples | exchange | cache |
| --- | --- | --- |
| peaks: the climb, and writing out | 9% | 16% |
| peaks: the engine's windows | 28% | 31% |
| peaks: the checker's windows | 27% | 36% |
| all else | 36% | 17% |
| the dearest method | 4% | 3% |

The collector comes on top, with 7% of the exchange's time and about 15% of the cache's. The exchange needs 40% less, which is nearly three quarters of all its windows.
So the bar needs [one sweep in place of two encodings](solver.md#speed), which is a new design.

In eight payments runs as compressed JSON, in one process, reading is 37% (zstd 11%), the engine 26% and the checker 25%. No method of ours has over 2%.
[A later digest](run-identity.md#next) would save 140 ms of a run's 4.7 s as columns, and of 7.6 s as JSON. The gaps are 14% and 25%, and that digest ends a false pass, so I left it alone.

## Each change by itself

Samples in the code that it touches, from one profile before and one after. The cache had 10,971 in all, and the exchange 6,260. Untouched code differed by up to 15% between profiles.

| change | before | after | |
| --- | --- | --- | --- |
| `StepFunction.below`, in place of an operator's call for each step | 716 (cache) | 288 | in `engine.patch` |
| `MapReads` remembers the values of the last key | 353 (cache) | 61 | in `engine.patch` |
| `Term.Constant` has its own `equals` | 68 (cache) | under 40 | in `engine.patch` |
| `ExclusionGraph` lists bits without branches | 103 (exchange) | 55 | in `engine.patch` |
| the checker's terms have their own `equals` and `hashCode` | 863 (cache) | 453 | held back |
| `Restriction` does not remember a local that is settled | 1,590 (cache) | 1,316 | held back |
| `PairProbes` has its edges in one array | 412 (exchange) | 336 | held back |
| tighter loops in `ParallelProbes`, `CliqueCover` and `undominated` | | | no clear gain |
| a restriction skips the branches that a constant settles | | | under 1% fewer steps, and no time |
| the optimising compiler, for one run | 72 s; 132 s | 82 s; 130 s | no gain |
| a young generation of 600 MiB; promoting after one collection | 125 s (cache) | 130 s; 128 s | no gain |

I had expected most from the skipped branches and from the compiler. Written-out `equals` and the bits probably help only the quick compiler, and so not a node; no warm node was timed.

**Held back** is [`checker.patch`](trials/hot-paths/checker.patch), worth about 6% on the cache and 2% on the exchange. It passed the tests of `verify`, `WindowsTest` and `WindowBugsTest`, and changed no report.
But it changes trusted code, and `FalseClaimsTest` and `CheckerBugsTest` were stopped unfinished, for lack of time. Run those two before applying it.

## Measured

Seconds of CPU for the cache, side by side, with the cores exchanged at each turn:

| `54ea5597` | 109.6 | 130.9 | 121.0 |
| --- | --- | --- | --- |
| with `engine.patch` | 102.0 | 121.7 | 114.7 |

`bench/guard.py` on seed 7702, once, with the held-back patch too, lost nothing. But for their times, all verdicts were the same, down to their steps and proofs.
Its seconds were taken beside tests: Tollgate 23 to 21, payments 15 to 16, the queue 26 to 25, the quorum store 22 to 20, fulfilment 26 to 27, the block store 90 to 90, and streams 190 to 184.
The exchange took 63.7 s before and 63.4 after, once. `oracle.py fuzz` agreed on 18,500 checks, of which 6,000 had the windows first. `PlantedBugsTest` ran out of my own time limit on two cores, and passed on four.
