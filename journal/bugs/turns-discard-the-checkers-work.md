# Long jobs pile up, and each turn discards the checker's work

Status: fixed in 3.0. It cost only time. It is what is left of bugs 14 and 17 in [faults.md](../faults.md).

## How it showed

One of the authors found it, in [run 87](../promise-checks.md): 45 long jobs were unfinished three minutes after the last fault. A log showed one of them resume at the same step five times in six minutes.

## Cause

It is a backlog, which lost work makes worse. It is no livelock: that job ended 160 s after a node had taken it, and others kept ending until the audit was stopped.

- **The work.** In 18 minutes the clients asked for 83 long jobs. Alone, with the audit's compiler flags, their four kinds take 48, 32, 20 and 8 s of CPU, measured once each. That is 2,400 s, or 2.2 cores, if nothing is lost.
  In two profiles of a repeated run, searching and confirming had 33% and 26% of the nodes' samples, which is about 2 of the 7 cores. The rest was spread over ZooKeeper, calls between nodes, uploads and the scrubber.
- **The loss.** Of the 48 and the 32 s, the search is 8. The rest is the independent checker, which has no checkpoints. The step at which a job resumes again and again is its search's last checkpoint: that job's
  search ends at 54,249,659 steps, and resumed at 53,824,961. In thread dumps of all nodes, 20 of 21 jobs were in the checker. A turn is 30 s on the clock, however little of a real core the node gets. When it ends,
  or the job is preempted or moved, the checker's work is discarded. Turns double, so the loss is [bounded](long-job-restarts-for-ever.md), by about twice the work. Its sum in this run was not measured.

It is not new in 2.1. With 2.0 the first three kinds take 50, 32 and 20 s. The same audit with 2.0's nodes built up much the same backlog: after 8, 10 and 14 minutes its nodes listed 18, 28 and 25 long jobs,
and these 22, 31 and 27. It had taken 5,225 runs by then, and this one 3,971. It was stopped after 15 minutes, so it does not show whether 2.0 would have finished them in time.

## Fix

A question [keeps its thread and its memory](../dealing-out-jobs.md#turns-that-lose-nothing) between its turns.

It still begins again if other work needs that memory, and so does a whole job that is preempted or moved. That loss keeps [its bound](long-job-restarts-for-ever.md).

## On an overloaded node

A long audit of 3.0 (seed 50201, five nodes on eight cores that were shared at a load of 80 to 140) had 42 searches unfinished three minutes after the last fault.
It was mostly lack of CPU. The clients began 165 long jobs in 18 minutes, twice as many as in run 87. About four a minute ended while they kept coming, and eleven a minute afterwards.
Every node saved checkpoints in nearly every minute, so none was idle.

Work was lost too. Of 515 resumptions, 133 began at a checkpoint that the job had resumed before, 65 of them on the same node. With more long jobs than places, a whole job is preempted when its turn ends,
and nothing is suspended while other work waits. Letting a job that is being confirmed finish ahead of other long jobs might help. That was not tried.

In the same audit a compression bomb got no answer in 120 s. Its node took a dozen other uploads in every ten seconds meanwhile, so it was not being read there. It probably waited for all of a node's memory behind protected jobs; the logs don't say.

Three rules had let long jobs displace each other: the newest took the place of the least favoured, however much that had done; a waiting one took it after 30 s; and a count of overtakers kept the line moving.
`Protection` then bounded the damage. Now [one rule](../dealing-out-jobs.md#places-that-are-given-up-without-loss) avoids it.
An upload could wait 90 s on each of two peers, 45 s for room, and 90 s twice more at home. All those waits now come out of one 75 s.

## Test

`EveryJobEndsTest.twoLongQuestionsTakeLittleMoreThanEachAlone`, with its limit unchanged, `RelayTest`, `SchedulerTest.longWorkThatPilesUpLosesOnlyItsShortPhase` and `EveryJobEndsTest.anUploadThatFitsNowhereIsRefusedBeforeItsClientGivesUp`.
