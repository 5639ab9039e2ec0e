# Calls on the log

How a node turns HTTP calls into the commands and queries of [one history](one-history.md).

## The problem

In 2.1 a writing call was several transactions under a guard of marks, and a read was several reads with checks afterwards that nothing had changed.
An upload to a batch bound the suite's name, noted who had asked, committed the run, and then mended rejections. A node that died between two of those left a state that every reader had to allow for.

## The decision

A writing call is one command, which carries the call's position. A read is one query. What a node looks up before a command, such as the suite of an upload, only spares work: the command looks again.
These were weighed on paper, not measured.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| where a call that may have waited is dated back to | the last position that the node had heard of before it stood still, sampled every 50 ms at no cost | a barrier twice a second from every node is a thousand ZooKeeper writes a second on 500 idle nodes. A position that lags only costs a 503 |
| a call that follows another on the same node just after a pause | it is dated back like any other, and may get one 503 | 2.1 excused calls that the node had answered, by their nonces. That needs a nonce in every row |
| logs whose name belongs to a run that has lost its own | the same stored hash, or 409 | taking any tar would give the old verdicts to other logs, which is a false pass |
| a node's limits on a run's size | a row, written when the node joins. A member without one is asked | written at the start of a blank cluster, the row would found it, and a blank node could then hide a lost catalog |
| a listing's `count` | exact, by the narrowest index | a cap would change a documented answer. A `prefix` that matches millions of runs walks their keys |
| a listing beyond 50,000 names or 2 MB of details | several queries | cutting it short would end a client's paging early |
| the names `rows`, `archive` and `heard` | refused if they hold anything else, also in a folder that 2.1 has used | the rows are thrown away when in doubt, so a user's folder of that name would be too |
| `--force` | off by default | it gives up calls whose disks may still come back |

## An upload that Jetty can't read

[misread-upload-leaves-no-rejection](bugs/misread-upload-leaves-no-rejection.md) said that no fix was possible behind Jetty's parser. That was a wrong guess. The parser passes the target on as text, and
only the next step decodes it. So an upload's name is escaped there if it can't be decoded, and the call goes the usual way, token first.

## What the tests found

The 13 tests of `LateCallsTest`, written for marks, passed unchanged at the first attempt. `ArchitectureTest` found a cycle between the packages `jobs` and `search`.

The long audit found a wrong answer (`only_delete_cancels`). An overloaded node dated an upload back to before a cancellation that had been acknowledged 0.2 s before the upload was sent.
The upload got 200 and left the check cancelled, which is right only for one that really came first. I had dropped 2.1's two bounds for one position, thinking that dating back could only cost a 503.
That is wrong wherever a command succeeds as if it had come first: that upload, mending a rejection of another name, cancelling a batch, and deleting one. A `Call` now has both bounds. It is refused by the earlier, and yields only by the later.
A deletion is now [refused whole](promise-checks.md#a-deletion-beside-a-repeated-upload). `GuessedPositionsTest` has the four cases.
