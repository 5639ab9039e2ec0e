# A summary called a run unchecked that was being deleted

## How it showed

A tester of other fixes found it, in a racing load and then by itself, on the real programs. A run with a final `held` was deleted, and a summary that overlapped that listed it as not asked.

## Cause

A batch's runs were read first, and their checks afterwards.

## Fix

If a check is missing, the runs are read again, and those that have gone are left out. By reading, a run that is deleted and stored anew elsewhere between the two reads could still lend the batch its verdicts, which is [fixed since](summary-mixes-two-moments.md).

## Test

`BatchRejectionsTest.aRunThatIsDeletedMeanwhileIsNotCalledUnchecked`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

One more listing of a batch that has unchecked runs.

## Review

The change was read, and the first case run again on a real node: none of 392 summaries had an unchecked run. The test fails without the fix. Nothing else was tried.
