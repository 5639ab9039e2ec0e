# protected-query-holds-off-uploads

## How it showed

In virtual time, on a node with memory for one check, an endless ad-hoc query without checkpoints ran for five minutes and was preempted once. The next upload was still not admitted after four minutes.
A read-only token may ask such a query. Apart from that, every search that became long was stopped, though it fitted, while a line waited for protected work.

## Cause

[Protection](long-job-restarts-for-ever.md) lasts for twice what was lost, and work comes back at the first gap, without waiting for its patience to end. A query that had run all day was protected all night.
The limit on overtaking a line that stands did not ask whether that line could move.

## Fix

`ReadersAllowance`: ad-hoc queries and reads together may hold up other work for three minutes of core time, which come back in twelve. While the allowance is spent, none of them is protected.
Newcomers are stopped only for a line whose head fits beside the protected work.

## Test

`SchedulerTest.aReadersEndlessQueryHoldsUpOtherWorkOnlyForMinutes` and `aLineThatWaitsForProtectedWorkStopsNoSearchThatFitsBesideIt`.

## Cost

A query or proof that needs more than three minutes without a checkpoint does not end while other work keeps needing its memory and no peer takes that work. Where the two don't fit together, one of them must wait.
A suite's questions are not limited, since a read-only token can't store a suite. Speed was not measured.
