# long-job-restarts-for-ever

## How it showed

A check of 26 s never ended beside one small upload or query every 8 s. Proofs and diagnoses started anew in the same way.

## Cause

Three kinds of preemption ignored the turn, and a turn that was cut short did not grow. Work without a checkpoint lost everything each time.
Work that was back in line could also be kept out for ever: newer work that became long passed the line, the dispatcher gave up
the job that had waited longest at every arrival, and a large job never found the other classes empty.

## Fix

**The invariant: a stretch of work that takes W without a checkpoint loses less than 15 s and 1.5 W to preemption and theft.**
`ServiceHistory` counts the core time that was lost. From 15 s on, `Protection` keeps every kind of preemption and theft away until the attempt
has had a minute, and twice that. An attempt that has saved a verdict or a checkpoint, and has run as long again, may be stopped and counts as no loss.
Jobs and `OnDemandWork` both pass through there. Protected work has half of its class's core time.

Waiting is bounded too. Work that has waited for 30 s and eight times its loss goes first, and holds back what takes its room. At most seven
newcomers become long ahead of a line that has stood for 30 s. The job whose turn it is by round robin gives way to no arrival.

The bound is for one question. A suite's long questions also take turns with each other, which double as before, and begin at 30 s again on another node, but [not while the job is protected](turns-cut-up-protected-work.md).
Crashes and restarts are not counted.

## Test

`EveryJobEndsTest.aLongCheckEndsThoughEveryUploadWantsItsMemory`, `soDoesAProof` and `aLongJobEndsThoughNewerOnesKeepComingAndGoing`, with whole simulated nodes.
`SchedulerTest.workWithoutCheckpointsEndsAndLosesLittleWhateverKeepsArriving` holds the invariant against random arrivals.

## Cost

"Every job ends" and "an acknowledgement waits for no check" can't both hold on a node with memory for only one of the two: work without checkpoints ends only if it keeps that memory for all of W,
and an upload may arrive in any W. A lost job is worse than a slow acknowledgement, so the second promise has the exception, and only where no peer takes the upload.

An upload that does not fit beside protected work is passed to a peer. If none takes it, it waits: for twice the time to the work's first checkpoint (10 s and its
loading), or without checkpoints for up to twice what the work has lost, and after 90 s it gets 503. So on a lone node with memory for one check, a long query
without checkpoints can hold uploads off for [three minutes at first](protected-query-holds-off-uploads.md), and a suite's question for as long as its budget allows. Protected work may keep more than the third of the memory that long work has. Speed was not measured.

## Review

Two bugs were found and mended: [protected-query-holds-off-uploads](protected-query-holds-off-uploads.md) and [growing-line-finishes-nothing](growing-line-finishes-nothing.md).
Seed 1429 of `SchedulerTest.workWithout…` failed: it was stopped at 30 of its 32 s. It passes with the second fix, and the build plays it.
Of the seeds up to 3,999, three still take longer than the test's 20 minutes, the first being 1647. They end after 20, 23 and 73 minutes, within the bound on loss. Each is a first check on one core,
which validating alone is offered 95 to 109% of. That is [mended](overloaded-histories-miss-their-limits.md).
`EveryJobEndsTest` passed on 25 other seeds.
