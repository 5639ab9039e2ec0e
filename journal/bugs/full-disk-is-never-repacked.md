# Deleting runs freed no room on disks at their reserve

## Who found it

An independent test of the operator's tools.

## How it showed

A batch with a few pinned runs was deleted from three full disks. Its packs stayed whole, and uploads got 503 for good. 3.0 recovered in 20 s.

## Cause

[An earlier fix](report-opens-the-reserve-to-logs.md) closed the reserve to all logs, and so also to the smaller pack that replaces a larger one.

## Fix

The writer says what each file is for: an upload, a pack's successor, or a result. Only an upload is kept out of the reserve.

## Test

`PackedRunsTest.aDeletedOneLeavesDisksThatAreAtTheirReserve`.

## Cost

None. A pack that a node of 3.0 rewrites is still refused by a newer node at its reserve, until that one's own turn comes.
