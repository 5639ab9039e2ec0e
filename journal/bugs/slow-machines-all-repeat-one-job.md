# Where all machines were slow, all came to compute one job

**Found by** an independent test of [the fix for late jobs](../late-jobs.md), which had caused it.

**How it showed.** With every machine running a quarter of the time, one search spread to all four workers.

**Cause.** A job was leased again while all its leases were late, and late leases never yielded to each other.

**Fix.** When a job is leased again, only the furthest late lease that still gets time goes on.

**Test.** `UnevenFarmTest.whereAllCrawlAJobEndsWithAtMostTwoMachinesAtIt`.

**Cost.** Such a job still takes two machines, where 4.0 took one.
