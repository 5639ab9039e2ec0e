# The checker's sweep loses a peak whose members repeat, at a stated budget

**Open.** **Found by** an independent test of the sweep, which had caused it. No release has it.

**How it showed.** A count over messages and keys, in which each message counts once for each of eight keys, takes the checker 237 million steps where 4.0 takes 12. With `--budget 200000000` the peak is `incomplete`.
With no stated budget it is measured, and no answer is wrong. The stream processor's `most_lagging_groups` on 400,000 events likewise takes the checker 303 million steps, from 47.

**Cause.** A guess: `Rises` lists each copy as a rise of its own, so `CliqueBound` covers thousands of cases in each window, where the solver would have merged them. It succeeds, so it never backs off.

**Fix.** None yet. Merge rises that have the same cases, and let the cliques give way where they cost more than clauses do.

**Test.** `open-bugs/checker-loses-a-weighted-count` is expected to fail. 4.0 passes it.

**Cost.** While it is open, such a question needs a larger `budget`.
