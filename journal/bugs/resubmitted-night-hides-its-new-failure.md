# A night that was deleted and sent again made its own new failure old

Status: fixed. WRONG: a false pass of `--fail-on-new`.

## How it showed

A tester of the core found it on a real cluster. Monday and Tuesday shared their runs, and only Tuesday was asked a suite. It failed as new. Once Tuesday was deleted and submitted again, it passed, and the issue had both nights.

## Cause

The check stays with the run. [That it came with a later batch](new-failure-backdated-by-shared-run.md) showed only in the run's znode in that batch, which the deletion removes.

## Fix

Before a later batch asks a version of a run that lacks it, each earlier batch of that run gets the entry `/bindings/BATCH,SUITE+later`. If the run has left any batch, a check that it got after that entry counts as a later batch's.
It counts for the earlier night once that is asked the version by name. The entry is copied and rebuilt like any binding.

An older node writes no such entry, so checks that it has added fare as before.

## Test

`BatchSuitesTest.aDeletedNightsCheckDoesNotBecomeThatOfTheNightBefore`, also through a rebuild, which fails without the fix. `BatchGateTest.norIfTonightIsDeletedAndSentAgain` is the case on a real node.

## Cost

One znode, and one copy of it before the answer, for each earlier batch and version. Each further request for a shared run reads it. Not timed.
The entry is the batch's and not the run's. So a check of the earlier night's own may not count for it, if its run has left a batch, the night has not bound the version, and the check came after the entry or through a rebuild. Its failure is then new once more.

## Review

Read, and run on real nodes. The first case now passes, and the entry came through rebuilds by a current and by a 2.0 node.
It still passes falsely if the run has joined the older batch after the later one, as [that fix's review](joining-an-older-batch-backdates-a-failure.md#review) says. The test was not run without the fix.
