# A refused upload left a run of a deleted batch in no batch

## How it showed

The saved check found it, on seeds 46001 and 46002, and its tester showed it on one node. Other logs under a run's name got 409 while its batch was deleted. The deletion got 200, and the run stayed. Once, a pinned run left its batch too. [A fix](overtaken-deletion-leaves-a-passing-night.md) had caused both.

## Cause

Any later call's mark was taken for an upload that had stored the run.

## Fix

That part of the fix is undone. Only a run that another batch has is taken out, as by any deletion. For others the deletion gets 503 again.

## Test

`WholeBatchDeletionTest.butOneForWhichAnUploadWasOnlyRefusedIsNotLeftInNoBatch`. It failed without the fix.

## Cost

A part of the older bug was open again, until [its second fix](overtaken-deletion-leaves-a-passing-night.md#the-second-fix). The run still stays until the deletion is repeated, so the tester's script, which does not do that after its 503, still exited with 1.
