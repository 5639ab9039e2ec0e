# A long job went back and forth between two workers that failed at it

**Found by** an independent test of the queue.

**How it showed.** A search that needed more scratch space than either had was set aside, and the idle node was never tried.

**Cause.** The list of machines to avoid was cleared whenever the job proved long, and held only eight.

**Fix.** A failure is forgotten only once every sound machine that the job fits has had it. After two, a node gets the job.

**Test.** `UnevenFarmTest.aLongJobAtWhichTwoWorkersFailComesToANode`, which forces the order.

**Cost.** A new leader forgets the list.
