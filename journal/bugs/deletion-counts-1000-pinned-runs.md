# `delete batch` counted at most 1,000 pinned runs

## Who found it

An independent test saw it once.

## How it showed

It said 1,000 where 1,100 were pinned.

## Cause

It counted the names in the answer, which are bounded.

## Fix

The answer has the number of the others, as `more_pinned`.

## Test

`SharedRunsTest.aDeletionCountsThePinnedRunsThatItDoesNotName`.

## Cost

None.
