# Dealing out jobs

## The problem

In 2.1 a job was a znode under its owner. Two coordinators polled for queues without a session twice a second, each owner listed its whole queue every 10 s,
and whoever cancelled or stole a job had to tell the owner. With [one history](one-history.md) a job is a claim in its check's row, and an index by owner.
A claim only saves effort, so none of what follows can change a verdict.

## How an owner learns of its jobs

A watch says only that something in the queue has changed, and the owner's own uploads and reports change it all the time.

| option | |
| --- | --- |
| list the queue at each change | an order can give a node 100,000 jobs, and each that ends would list the rest |
| list the first few hundred | endless jobs would fill that window, and hide a short one behind them |
| list again when the count exceeds what the node holds | it misses one job that comes as another goes |
| **keep the queue in order of arrival, and read from a cursor** | each job is read once |

These were weighed, not timed. The claim carries the block of its arrival. That also keeps a late move from matching a job that has left and come back.
The count is still compared every 10 s, since a forced rebuild can bring back jobs behind the cursor. A node holds at most 100,000 jobs and the urgent ones; the rest wait in the catalog, so the 503 for that is gone.

For departures the owner asks about the few jobs that it is running or whose traces it holds, at each change and every 300 ms. Nobody has to tell it.

## Who moves a job

The leader deals out the jobs of a node whose session has ended, among the live replicas. Everything else is one command, `ChangeClaims`, a compare-and-set for each job:
counting an attempt, excusing one, stealing, handing over, and leaving an owner whose port is closed.

The first version gave a job to any live node if all its replicas were down. Seed 49 of `JobHistoriesTest` found that. Such a node can't read the run, and tries again every two seconds.
Now the job belongs to nobody, and is looked at again at each `Join` and `Tick`.

## A run costs three commands

The design has two, `Upload` and `Publish`. The third counts the attempt before it begins, so that a job which kills its node is set aside.

I first left it out for a small upload's first attempt, unless that lasted half a second. `JobFaultsTest` then needed six crashes in place of five, and I took it back.
`Upload` could count that attempt if the node said that it will start at once. That is the way to two commands. A job also costs two small reads and one more as it ends; none of this has been timed.

## The end of a burst

Four simulated nodes, all 1.6 times as slow as usual, get 20 runs at once, and one is stopped after 30 s. The longest wait may be 120 s.
A check takes 9.6 s there, and reading a run again 4 s. The cores were busy until about 105 s, so the last job decides.

| | histories | median | worst | over the limit |
| --- | --- | --- | --- | --- |
| 2.1's rules, on the new catalog | 60 | 119.2 s | 123.6 s | 13 |
| a thief spares a check that its owner is about to start ([trial](trials/about-to-start/spare-the-next-check.diff)) | 60 | 119.9 s | 120.9 s | 28 |
| the former owner assists the thief | 100 | 115.8 s | 121.0 s | 9 |
| **and a stop finishes a first check whose question has only just overrun** | 200 | 115.4 s | 117.2 s | 0 |

I first blamed repair, as the old note did, and was wrong: the trace of a history showed thefts a second or two before the owner came free. Sparing those needs a guess at two durations,
and a wrong guess leaves a node idle. Assisting needs none. The node that still has the trace, and nothing else in line, takes the questions from the far end.
Both publish as they go, and each skips what the row shows as final. They may both decide a question or two, which costs an idle core's time. This was not timed on real machines.

## Turns that lose nothing

A suite's long questions took turns by cancelling each other, and the independent checker has no checkpoints.

| option | |
| --- | --- |
| checkpoints in the checker | it must stay small enough to trust |
| no turns, or longer ones | one question with a vast budget holds up its suite |
| **keep the question's thread** | two questions of 100 s take under 250 s, where they took 600 |

`Relay` passes a baton between the threads of one permit. A suspended question's memory counts as spare work, so it gives way to anything, and the question then begins again as before.
The first version took 400 s: while one question handed over to another, both counted as suspended, and the second found no room.

What a suspended question holds is estimated, as 8 MiB and its share of the run's indexes. It was not measured, so at most three are suspended in one job.

## Places that are given up without loss

With more long jobs than places, whole jobs displaced each other, and each time the checker's work was lost. The scheduler chose by age and by turns, and inferred nothing about what a stop would cost.
It now knows that: the core time since the last checkpoint or verdict.

| option | |
| --- | --- |
| longer turns | the newest still displaces the oldest at once, and that was most of the loss |
| never give a place up | four endless searches would shut out every other long question |
| let only the checker's phase finish | a long join has no checkpoints either |
| **leave at a checkpoint, or after five minutes without one** | a newcomer loses its short phase, of 1 to 3 s, and nothing else is lost |

Whoever must take memory at once, as an upload does, takes it from the job that loses least. A job that only waits for a place no longer ends suspended questions, which held nothing that it needed,
and no longer earns protection by that wait. On a crowded node every long job had it, so an upload that needed all memory could find no moment without one.

The price: a question of ten seconds can wait five minutes of core time behind four that have no checkpoints, where it used to displace one. An idle node still takes it.

The change shifted one history of `SchedulingRulesTest`, in which a stop then took 14.2 s against 14. The stopping node had spent a third of that time on moving files, some of them new runs that it was about to take offline. It now leaves those to others.
