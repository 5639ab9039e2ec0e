# If a leader died before it had ended the sessions, the next one kept them

Status: fixed. WRONG for a moment, after several faults.

## How it showed

A tester of [the sessions' end](replaced-tree-is-believed-for-a-moment.md) found it with real nodes. All three `keeper` folders were restored, and the first leader was killed as it started.
A fourth node kept its session, and showed a batch without its five failed runs until it had compared its disk.

## Cause

Followers count as current once they have caught up, which is before their leader's first writes. That the sessions must end was only in that leader's memory.

## Fix

A leader's mark in the history follows the ends of the sessions in its log. So a new leader whose disk lacks the mark of its last epoch ends all sessions, whatever the others say (`DataDirectory.lastLeaderLeftNoMark`).
A majority enters an epoch before anyone counts as current in it, so the next leader's disk shows that epoch. This also holds if all processes were killed in between.

On a disk without any mark, as 1.0 and 2.0 leave it, any write of the epoch counts instead, or every upgrade would end all sessions. By reading, a gap stays there if the leader dies with only some of the ends logged, like [the other gaps of older versions](replaced-tree-is-believed-for-a-moment.md).

## Test

`SessionEndTest.itEndsWhenTheFirstLeaderOfRestoredFoldersDiedAsItStarted` starts real servers on the disks that such a leader leaves, with earlier marks and without. Both cases fail without the fix. The tester's case ended the session in three runs of three.

## Cost

All nodes join again if any leader fails between the start of its epoch and its mark, though nothing may be lost. So they do if a leader of a version without marks came between two upgraded ones.
A leader waits for its mark's commit, for 500 ms at most, before it reports that it leads; its clients don't wait. Six elections under load, after kills and pauses, ended no session. No format or protocol changes.

## Review

Run with real nodes, by someone who did not write the fix. Nothing broke it. In the first case, with the hung disk, the second leader ended the sessions too, and every answer was 503 (one run). Both cases of the test fail without the fix.

A sound cluster was not harmed. No leader ended the sessions in ten elections of three servers under TLS and load (kill, pause, stop, reboot, an emptied disk, all processes killed); a paused leader was replaced within 4 s.
Nor did one in a rolling upgrade from 1.0, or in two from 2.0, with the leader first and last. None of 917 runs was lost or had a wrong verdict. A server whose disk had been emptied logged [a digest mismatch](../old-disks.md) once, as it caught up.

Not tried: an older leader between two upgraded ones, and an election with a full catalog. The log gives old disks as the reason for the sessions' end in this case too.
