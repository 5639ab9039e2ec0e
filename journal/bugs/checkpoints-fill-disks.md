# checkpoints-fill-disks

## How it showed

Ten ended queries on a run of 70 KiB kept 122 MiB on each replica, with `--query-space 16`.

## Cause

A checkpoint stayed as long as its run, and counted against nothing.

## Fix

Every checkpoint is listed in `CheckpointIndex`, in the transaction that records it. Before one is written, `CheckpointSpace` makes room by dropping those of jobs
that are no longer open, oldest first. Those of open jobs stay, since a search whose checkpoints kept vanishing would never end; one that finds no room goes on without,
and is [protected](long-job-restarts-for-ever.md) instead. Ad-hoc queries and suites have a space each: 1,024 checkpoints, `--query-space` for every three workers
(for suites at least 40 MiB), and an eighth of what the writer's disk would have free.

Searches that save at the same moment may pass the bound by one checkpoint each. Older versions list nothing, so after each change of the members a coordinator
looks for unlisted checkpoints (`CheckpointCensus`). Once their run has no open job it lists them as the oldest, and drops what does not fit.

## Test

`SearchCheckpointsTest.thoseOfEndedJobsMakeWayAndThoseOfOpenOnesStayWithinTheSpace`, and `OldCheckpointsTest`.

## Cost

A new znode, `/checkpoints`, which older nodes ignore. Each save lists its up to 2,048 children; not measured. A larger budget, or a cancelled query that is asked again,
starts afresh if its checkpoint has made way. More than eight open searches with frontiers of 32 MiB don't all have checkpoints on three nodes.
That follows from any bound: the read token may ask 10,000 queries of each run, each may leave 32 MiB, and any of them may be asked again with a larger budget. It costs time, and never changes a verdict.
The census reads every run's record, 200 a second.

## Review

Runs were deleted with their jobs open, and their names used again: their entries make way (`SearchCheckpointsTest.thoseOfDeletedRunsTakeNoRoom`).
The checkpoints of older versions were not counted, which is mended.
