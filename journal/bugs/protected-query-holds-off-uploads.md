# protected-query-holds-off-uploads

## How it showed

In virtual time, on a node with memory for one check, an endless ad-hoc query without checkpoints ran for five minutes and was preempted once. The next upload was still not admitted after four minutes.
A read-only token may ask such a query. Apart from that, every search that became long was stopped, though it fitted, while a line waited for protected work.

## Cause

[Protection](long-job-restarts-for-ever.md) lasts for twice what was lost, and work comes back at the first gap, without waiting for its patience to end. A query that had run all day was protected all night.
The limit on overtaking a line that stands did not ask whether that line could move.

## Fix

`ReadersAllowance`: ad-hoc queries and reads together may hold up other work for three minutes of core time, which come back in twelve. While the allowance is spent, none of them is protected.
Each time that it is spent it grows by an eighth, so that a query of any length ends. At first it did not, and one that needed more than three minutes never ended beside steady uploads.
Newcomers are stopped only for a line whose head fits beside the protected work.

## Test

`SchedulerTest.aReadersEndlessQueryHoldsUpOtherWorkOnlyForMinutes`, `aReadersQueryOfAnyLengthEndsBesideUploadsWhichKeepMostOfTheTime` and `aLineThatWaitsForProtectedWorkStopsNoSearchThatFitsBesideIt`.

## Cost

A query that has no checkpoints and does not fit beside an upload can end only if uploads wait for as long as it takes. Where they conflict the job goes first, so the stretches must be able to grow,
and an endless query holds off uploads that no peer takes for a fifth of the time: 3 minutes at first, 10 after five hours. Cancelling it, or `--max-budget`, ends that.
A stretch of W that is longer than three minutes loses less than 50 W: the nine W of the allowances before it, and what it does in the gaps of the four times as long between them.
A suite's questions are not limited, since a read-only token can't store a suite. Speed was not measured.

## Review

Only its tests were run, in simulation, and passed. Their seed is fixed. It was not tried on real nodes, nor without the fix.
