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
