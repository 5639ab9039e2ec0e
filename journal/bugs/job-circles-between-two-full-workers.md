# A long job went back and forth between two workers that failed at it

**Found by** an independent test of the queue.

**How it showed.** A search that needed more scratch space than either had was set aside, and the idle node was never tried.

**Cause.** The list of machines to avoid was cleared whenever the job proved long, and held only eight.

**Fix.** A failure is forgotten only once every sound machine that the job fits has had it.

**Test.** `UnevenFarmTest.aLongJobAtWhichEveryWorkerFailsComesToANode`, which forces the order.

**Cost.** With many such workers the job tries each, with the pauses of a job that is set aside. A new leader forgets the list.
