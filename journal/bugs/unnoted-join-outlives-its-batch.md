# A join that left no entry makes a failure old once the later batch is deleted

Status: open. WRONG: a false pass of `--fail-on-new`.

## How it showed

The developer of [the rule for checks in doubt](deleted-staging-batch-erases-a-clean-night.md#fix) found it by reading, and showed it in simulation.
Tuesday's failing run joins Monday, which has bound the suite, and Monday gets no entry: an older version's node took the upload, or [the check came at the same moment](check-races-with-a-join.md). Tuesday is deleted and sent again, and its failure is old.
By reading, a rebuild does the same if such a node took Tuesday's check and Monday bound the suite only afterwards, since the order of the two is lost.

## Cause

A run's record names the batches that it has left, but not when they began. So it looks like a run with a fixed seed whose first night was deleted, and that one's failure must stay ongoing.

## What was tried

Nothing was built. To doubt every run that has left a batch would fail every night that has a known failure with a fixed seed. A deletion could note the batch's start for the batches that keep its runs, unless an older node deletes it too. There was no time for that.

## Test

`BatchSuitesTest.notEvenIfTheLaterBatchIsThenDeleted`, which is expected to fail.
