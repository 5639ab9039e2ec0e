# An open bug left the digest, and went on excusing its return

## Who found it

A [check of the gate on real processes](../promise-checks.md#the-new-rules-of-40), by somebody who had not written it.

## How it showed

A night had a bug in one run, and 230 clean nights followed. Such a bug is closed only by `--resolve`, so the line still excused it. But `cutcheck issues` listed nothing,
and the digest no longer named it as "open until resolved". Nobody could learn that the gate had this blind spot, or the id by which to end it.

## Cause

What is open comes from the line's checkpoint and its nights. The digest took its open issues from the latest 200 nights alone.

## Fix

The digest's `dormant` is made from the same open bugs that excuse a failure. `last_seen` is null for one whose nights are out of sight.
The list of issues still covers only the latest 200 batches, as its manual says.

## Test

`OpenAndClosedTest.alsoOfOneWhoseNightsAreOutOfSight`, which fails without the fix.

## Cost

One pass over the line's open bugs for each gate. Not measured.
