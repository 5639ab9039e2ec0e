# A large worker whose disk hung stalled every check

**Found by** an independent test of the queue.

**How it showed.** Beside one four-core worker whose scratch files hung, an idle node checked none of 20 runs in 80 s.

**Cause.** Nodes were spared by the cores that workers declared, and only a machine's own gauge could call it slow. Hung work gave that no sample.

**Fix.** [The leader times each lease](../late-jobs.md), and leases a late job again. A late worker does not count towards sparing the nodes.

**Test.** `UnevenFarmTest.aSparedNodeTakesOverFromWorkersThatHang`, in four phases, and `andFromWorkersThatCrawl`.

**Cost.** Each job in a call has two more fields. A job that comes to a hung worker still loses 10 s.
