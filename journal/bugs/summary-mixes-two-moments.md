# A summary could show a batch as it never was

## How it showed

One of the authors found it by reading [an earlier fix](summary-calls-a-deleted-run-unchecked.md), and showed it on a real catalog with a change between two reads. It lasts for that one answer.
If a run joined and another was deleted, the batch had neither. If a run was deleted and its name went to another batch, it had that run's verdicts.

## Cause

The second listing only took runs away, and was made only if a check was missing.

## Fix

The runs are always listed again after their checks are read. If one has gone, the batch is read anew, with the checks of its new runs (`BatchChecks.read`).

## Test

`BatchRejectionsTest.aBatchWhoseRunIsReplacedMeanwhileIsNotShownWithNeither` and `norWithTheCheckOfAnotherRunThatHasTakenTheName`. Both failed without the fix.

## Cost

One more listing for each summary and digest (not measured). A call gets 503 if, eight times in a row, a run that has just joined is deleted while it is read.

## Review

On one real node, the only run of a batch was replaced 280 times, and its name given to a passing run of another batch. None of 4,001 summaries was empty, had that pass, or got 503.
But neither did any of 6,894 before the fix, so this shows only that the fix refuses no sound call at that pace.
Later six clients replaced the runs of one batch at once, and gave their names to passing runs of another (827 uploads, one real node). None of 711 summaries had such a pass or got 503. Both tests fail without the fix.
