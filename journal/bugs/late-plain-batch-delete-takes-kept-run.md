# A late plain deletion of a batch destroyed a run that had outlived it

## Who found it

An independent test of the fixes for batches, on a real node.

## How it showed

A batch was deleted, and left a pinned run. That was unpinned and uploaded again without a batch. A copy of the first call then deleted it.

## Cause

[The rule for plain deletions](late-plain-delete-destroys-new-run.md) never took a deleted batch to be back.

## Fix

It is back once anything has been sent to one of its kept runs.

## Test

`LateCallsRuleTest`, which fails without the fix.

## Cost

None.
