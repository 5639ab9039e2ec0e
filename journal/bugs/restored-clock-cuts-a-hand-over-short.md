# After a restore, a starting node did not wait for the notes that were still coming

Status: fixed. It broke the promise that a ready node has caught up. No loss was seen.

## How it showed

It was suspected by reading [an earlier fix](new-notes-keep-a-node-catching-up.md), and then shown in simulation. While notes were still arriving, a node stopped waiting for them.

## Cause

Only notes that are dated up to the node's joining counted as progress. A restore sets the cluster's clock back, so until their holders' next sweep the notes of the lost calls look new. The count itself never wrote the clock.
A node with an empty disk was then ready after 15 s, while the hand-over went on. By reading, a note could be lost only if its other holders' disks were replaced too before that had ended, and before a rebuild.

## Fix

A note that is dated ahead of the clock counts too (`StoredNotes.hasGainedEarlier`). No new one can be.

## Test

`ReplacedDisksTest.butItWaitsWhileNotesComeFromBeforeARestoreHasSetTheClockBack` fails without the fix. It was not run on real nodes.

## Cost

While a starting node waits and gains only later notes, it reads the clock five times a second. Notes of the ticks that pass during the wait still don't count, whichever history they are of.

## Review

By a tester who did not write it. By reading, the wait ends: a new note is never dated ahead of the clock, and only so many are left from before a restore.
On five real nodes, after a restore that lost 150 deletions and while clients deleted batches, an empty node was ready after 5 s, and beside a paused member after 27 s. A hand-over that outlasts the patience was not made, so this does not show the fix at work.
