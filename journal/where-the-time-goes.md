# Where a night's time goes

## The question for real machines

One machine has 32 cores, one disk and no network, and the night needs some 60 core-hours and 4.4 TB of copies. So it leaves this open:
**when all 20,000 full-size runs are offered at once to 1,000 one-core machines, how far is the night from what that hardware allows, and is the rest computing, a tail, or waiting?**
No smaller cluster has the leader's load, or only 20 runs for each machine, which is what makes a tail. It is asked before the queue and column logs, and again after them. Six machines rehearse it.
