# The verdicts of runs in many batches shut out all writes

**Open.** **Found by** an independent test of the core.

**How it showed.** Forty runs were each in 100 batches, and failed 1,000 questions. While they got their verdicts, 5 of 9 unrelated uploads got 503 (P72). With 60 runs every write failed for 100 s. With 49 questions and 200 runs, writes waited up to 3.3 s.

**Cause.** By reading: one `Publish` has `ResultTable.follow` copy each failure into every batch, here 100,000 rows a run. The leader's only loop writes them all before any other command. The publishers time out too, and repeat it.

**Fix.** None.

**Test.** `open-bugs/shared-runs-verdicts-shut-out-all-writes` is expected to fail. CI skips it, since it needs a large load.

**Cost.** While it is open, writes fail for that time. No verdict was wrong.
