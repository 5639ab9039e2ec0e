# A large sum filled a small heap

## How it showed

`possibly sum(p.m[k] * p.x for p in procs for k in p.m) == 77`, on 120,000 events that each change `x` and one key, was `failed` with a heap of 500 MB. With 1 GiB it was `incomplete`.

## Cause

`Accumulator` charges an interval 16 bytes, where `LocalIntervals` takes 28, in arrays that grow in leaps. It kept every interval until the aggregate was complete.

## Fix

Once a process has twice as many intervals as states, they are merged into some that do not overlap. The charges are as they were, so no verdict changes.
Groups of messages are [dropped sooner](group-limit-loses-verdicts.md) too.

The limits stay the same for every heap. So a heap that is smaller than they are can still run out, and that must be `failed`, which is not final:
an `incomplete` that depended on the machine would be a verdict that another machine contradicts.

## Test

`LargeQueriesTest.aSumThatIsTooLargeToWriteOutDoesNotFillTheHeapFirst`, in 400 MB, and `LocalIntervalsTest`. Ten more sums, counts, extremes and peaks over that run ended in 500 MB, none as `failed`.

## Cost

Such an aggregate sorts up to twice as many intervals. Not timed.

## Review

`LocalIntervals.merged` was read. 5,670 verdicts on sums, minima and maxima over maps, with conditions, negative values and removed keys, agreed with an enumeration of all cuts. The 30 runs had more keys than states, so that intervals are merged; that was not traced.
The query above, on another run of 120,000 events, was decided in 500 MB. Without the merging, the test runs out of memory. Nothing was found.
