# A new bug was put down to an issue that nearly every run has

## How it showed

A question failed for the first time in 150 of 20,000 runs. A known issue had 96% of all runs, and so of those. Nothing was alarming.

## Cause

`CommonCause` was content if 95% of the runs were covered, but computed the chance that all of them were.

## Fix

It takes the binomial tail for the number that are covered. And [a first failure is never a variant](first-failure-hidden-as-variant.md).

## Test

`IssueTrackerTest.aBugIsNotPutDownToAnIssueThatNearlyEveryRunHas`, in which the question has failed before, so that only the tail decides.

## Cost

See [the false alarms](first-failure-hidden-as-variant.md#cost).

## Review

A first failure could still be hidden in a stored issue that has its fingerprint, which is [mended](issues-count-one-version-a-night.md). The binomial tail was not attacked.
