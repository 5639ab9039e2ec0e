# Disks that were replaced in a row lost mutes and edits

## How it showed

A tester of the operator's tools found it. Three nodes got empty disks, each once the last was ready and warm. No disk had `store/shared-records` then.
When the `keeper` folders were lost too, the rebuild exited with 0, and a mute and a suite's last edit were gone.

## Cause

A node caught up on runs only. The coordinators wrote the shared records a minute after their start, notes came within 15 s, and readiness waited for neither. A drain handed over notes, but no shared records.

## Fix

Before a node is ready, it has two nodes that lie apart store the catalog's shared records (`ManifestReplicator.renewShared`). A drain ends only when two that stay have done so.
The node also asks all others to hand their notes over now, and waits for that (`NoteReplicator.awaitHandOvers`).

A silent peer does not keep it closed: it goes on if no note has come for 15 s, or for 2 s unless its disk was empty, and logs it if too few have stored the shared records.
From 50 nodes on it does not wait for notes, as it does not for runs. There, and from nodes of earlier versions, they come within 15 s as before.

## Test

`ReplacedDisksTest`, for an edit, a deletion's note and a drain.

## Cost

Each start costs two readings of the shared records, which nodes that start together share, and a call to each peer (the new `/peer/repair-notes`). With silent peers a node is ready later. Not measured.

## Review

The first case passes on real nodes, and all three tests fail without the fix. One of four nodes was restarted beside a paused peer, with its disk and with an empty one: it was ready in 7 s, no later than without the pause. Upgrades from 2.0, node by node, were not held up. Nothing was found. Drains and clusters of 50 nodes were only read.
