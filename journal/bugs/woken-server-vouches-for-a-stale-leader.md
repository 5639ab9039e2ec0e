# A server that was ahead of a new leader counted towards keeping the sessions

Status: fixed. WRONG for a moment, after several faults.

## How it showed

A tester of [the sessions' end](replaced-tree-is-believed-for-a-moment.md) found it with real nodes. Of five servers, two had old folders, two lagged, and the fifth was paused. The four elected a leader that lacked five failed runs.
The fifth woke while that leader waited for its word, and all sessions were kept. A sixth node then showed the batch without those runs, until it had compared its disk.

## Cause

The leader counted every server whose disk was current, also one that had taken no part in the election and had writes which the leader lacked. And it asked only once its epoch had begun, when such a server's log may have been cut already.

## Fix

The leader asks as soon as it is elected, before it takes any follower. A current server counts only if its position is not beyond the leader's, and its marks are of the same history.

## Test

`SessionEnderTest`, with servers that are ahead or of a forked history. Three of its four new cases fail without the condition. No test in CI pauses a real server at that moment. The tester's case ended the sessions in two runs of two.

## Cost

A deposed leader with an uncommitted tail does not count either. That ends the sessions only if the others are no majority of current disks. No format or protocol changes.

## Review

Run with real nodes, by someone who did not write the fix. Nothing broke it. The first case ended the sessions, and all 1,903 answers were 503 (one run).

- Five servers under TLS and load, one of them paused. Twice the leader was killed too, and the sessions were kept. Twice two others rebooted instead, so that the new leader had to wait for the silent one. Its followers waited, no epoch was wasted, and the sessions ended, as they should.
  None of 114 runs was lost or had a wrong verdict.
- A write went through after 3 and 15 s in the first case, and after 39 and 40 s in the second, about half of it after the election. Before the fix it took 3 and 25 s, once each. The machine was overloaded, and unevenly, so that shows neither a cost nor its absence.

`SessionEnderTest` is no weaker: its twelve old rows and their answers stay, and its servers only gain a mark. Three of the four new rows fail without the condition. It is handed the leader's position, so it would not notice if the leader asked too late again.
