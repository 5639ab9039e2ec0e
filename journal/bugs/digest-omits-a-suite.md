# A batch's suites came from a sample

## How it showed

One run of 130 was checked against a second suite, and failed. The digest never mentioned it, and passed `--fail-on-new`.

## Cause

`CheckTable.suitesOfSome` looked at about 50 runs.

## Fix

`BatchSuites` lists the checks of every run. A record alone would not do: older nodes write none, a rebuild may lack it, and a check can be asked of one
run. The record only says [whose a shared run's check is](new-failure-backdated-by-shared-run.md). The digest, the page, `cancel --batch`, issues and the
choice of a version all go by that list. A night with several versions [has the failures of all](issues-count-one-version-a-night.md).

Failures whose reports are unread are also never folded into "other reasons", where `--fail-on-new` did not see them.

## Test

`BatchGateTest.aSuiteThatOneRunOfManyWasAskedIsInTheDigestAndHasIssues` and `aNightThatIsDividedBetweenTwoVersionsHasTheIssuesOfBoth`.
By hand: nights stored by 1.0 and by 54240ace gave the right suites, issues and exit codes after an upgrade, and after a rebuild.

## Cost

`GET /v1/batches/{batch}` lists each run's checks, 20 runs a request. A digest does so for each earlier batch that has not bound the suite for all its runs.
For 5,000 runs on one node and a busy machine, the medians of nine calls went from 60 to 91 ms and from 63 to 83 ms. No larger batch was timed.
`digest --fail-on-new` now always exits at least 3 if some suite was asked of only a part of the batch.

## Review

On three real nodes, over 50 random histories of three nights had shared runs, three versions or drafts, rejected and repeated uploads, and checks asked by upload, of a batch and of one run. Each version's digest was judged
through any node, between the calls and after them, and compared with a model. None passed with a rejected or unchecked run, an unheeded warning or a first failure, and no failure was missing from the issues.
Fifteen of those histories ran beside a node of 54240ace, and were judged again after a rebuild: of their 912 gates, 180 passed, and 7 failed where the model would have let them pass. Batches had at most four runs.
