# An issue is listed as gone once its night's batch is deleted

## Who found it

An independent test of the clients and the gate, on a real node.

## How it showed

A night of main had a bug, and a later pull request lacked it. Once the night's batch was deleted, `issues` called it `gone`. The gate stayed right.

## Cause

`IssueLister` knows what a line has only from its stored batches, and not from its nights.

## Fix

Open. None has been tried.

## Test

`open-bugs/issue-is-gone-once-its-night-is-deleted`, which is expected to fail.

## Cost

None.
