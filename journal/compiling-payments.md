# The JVM's settings, once the engine had doubled

**Problem.** With joins, derivations and a checker for both, a payments run on one core took 43 to 52 times `zstd -t`, against a
bar of 40. The JVM's own account said that it spent 8 s of 25 compiling: 5,800 methods with the quick compiler, and 1,900 with the
optimising one. No method had more than a twentieth of the samples, and most questions warm up code that the next does not use. So I
hoped for a quarter from settings alone.

Seconds for one healthy run (seed 21) at `6365fe8`. The variants ran side by side, each on its own core, which slows them all alike.

| settings | three rounds |
| --- | --- |
| as in the launcher | 35.8, 33.7, 31.1 |
| A: no speculative traps, and fewer loop optimisations | 34.6, 33.7, 29.7 |
| B: A with the serial collector | 32.9, 32.0, 28.7 |
| B with an AOT cache, trained on our own generator's run | 34.4, 32.4, 29.9 |
| B with an AOT cache, trained on a small payments run | 31.8, 31.7, 28.4 |
| the same with traps allowed | 31.8, 30.2, 27.6 |
| the serial collector and only the quick compiler | 34.7, 32.8, 30.1 |
| B with only the optimising compiler | 48.2, 48.5, 42.8 |

In an earlier set, keeping the optimising compiler from the join's packages, or from all but the reader's, cost 8 to 17%.

**Nothing was changed.** The best row gains 11%, but needs training on the very workload that is measured; trained on what a build can
make for itself, the cache gained nothing. The serial collector's 4 to 5% came with a fixed heap of 1 GiB, which smaller runs should not pay for.

What surprised me is that the quick compiler alone is as fast as both. On one run, the optimising compiler only just earns back its own
time. A node checks many runs in one process and does not have this cost, so the rest must come from doing less: the checker joins
every tuple again, and takes about as long as the engine.
