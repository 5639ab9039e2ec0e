# The baseline

The tag `baseline` is commit `a517e4f`: the first that does the main job from start to finish, from an
upload to replicated, final verdicts on a cluster. Nothing in the cluster had been tuned, and the
launcher had the JVM's defaults. The fast methods and the reader were already there, so the baseline is
no straw man. Later versions are timed against it alternately; the figures here are only for orientation.

They were taken on a 32-core machine with a load average of about 28 from other work.

| what | result |
| --- | --- |
| `night --runs 200 --seed 41` (115 million events, one run in 16 of full size), on 5 nodes that check one run at a time | 200 decided, 0 wrong, 0 incomplete, in 22.9 s |
| the same: wait from upload to last verdict | median 0.88 s, slowest 1% 3.05 s |
| six yardstick runs at once on 3 cold nodes | 2.1 to 3.3 s each to check, after the acknowledgement |

That night printed 6,287 runs an hour a core, but the nodes were not pinned to their cores, so their
compilers and collectors ran beside them. Don't quote it. `bench/cluster.py` pins them.

To repeat: `git worktree add ../baseline baseline`, and give `../baseline/cutcheck` to a benchmark's
`--launcher`.
