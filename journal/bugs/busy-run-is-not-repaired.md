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

## Review
Somebody who did not write it read it, and ran five real nodes five times on a loaded machine: a run with 270 to 1,100 verdicts, getting 2 to 12 a second, had a replica drained (twice) or killed, and lost a second one just after the move. In one run two nodes were of 2.0.
Just after each of eight moves, every acknowledged verdict was on all three new replicas. All read the same in the end, and none was computed again. No upload of another run failed; the slowest took 5.4 s. A former replica was ready again in 10 and 12 s.
The drains moved the run in 6 and 20 s, and the losses in 9 to 36 s. By reading, the pause can't deadlock: it ends by itself, and a repair's own requests don't wait for it.

**Still open, in time only:** in the two runs in which the busy run was also uploaded again every few seconds, the second loss was not repaired in 60 s, but only after that load had stopped. Two of those uploads got 503.
By reading, each changes the record and so forces a whole attempt. Those runs also had the highest load, so that is not proved. `BusyRunTest`, the first script and an upgrade from 2728ba34 were not run.
