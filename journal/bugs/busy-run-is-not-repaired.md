# A run that kept getting verdicts got no new third replica

PROMISE, P76 and P80, in time only. Nothing was lost and no answer was wrong. 2.0 has it too.

## How it showed
A tester asked one run about six ad-hoc queries a second, and killed a replica. 100 s later the run's `holders` still named the dead node, in one of two tries.

In [run 88](../promise-checks.md) of the saved check, a restarted node was "still catching up" for 120 s. It had a file of a run with about 1,600 verdicts, of which it was no replica.
The logs show that this run lost a replica, got a verdict a second, and never moved. That the start waited for just that run is by reading, and by a simulated history; no threads were dumped.

## Cause
A repair had every replica and the recruit confirm all the run's files, and committed only if none had been added in all that time. A starting node made 20 such attempts for each run of which it had some files.
Raised fences played no part in the one run in which they were logged: a node cleans up after a run only once its repair has ended.

## Fix
- After a move has lost to a new file, the new replicas are given only the files that were added, and the move is tried again **with the same entry**. So a changed record, or a clean-up on the recruit, which raises the fence, still forces a whole new attempt. So does a new replica's restart.
- That alone was not enough: with 1,300 to 1,600 verdicts and over three a second, a real cluster stayed unrepaired for 100 s. So from the third round on, the repairing node confirms no new file of that run for up to 5 s (`WriterPauses`). With a replica lost, writers need it.
- A starting node repairs a run of which it is no replica only if the record names too few. Others go to the background.

While all three replicas answer, as in a drain, writers can do without one that pauses. Such a move has shorter rounds than before, but is still a race. That was not measured.

## Test
`BusyRunTest`. Three of its cases were seen to fail without the fix, and that of the clean-up also if the move takes a fresh entry. The fourth fails without the pause.
On real nodes the tester's case was repaired after 5 s, before the pause was added. With the pause, a run of over 1,000 verdicts, getting six a second, was repaired 19 s after the kill. Each ran once. The saved check was not repeated for this.

## Cost
A busy run's verdicts and checkpoints may wait up to 5 s for each attempt to move it. No format or protocol has changed.
