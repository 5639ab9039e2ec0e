# The doubt about a night with an expired failure can be lost

Status: open only in the cases under "What is left". WRONG: a false pass, of a night that is older than `--retention`.

## How it showed

A tester of [that fix](expired-failure-leaves-a-passing-night.md#review) found it, on real nodes. The night passed again after an upload of any of its runs, and if the catalog was lost within a minute of the expiry. So it does if a node of an older version has expired the run.

## Cause

An upload marked the batch as one whose name is still in use. The entry had no note of its own, and waited for the next copy of the shared records.

## Fix

Only an upload of a run that has joined the batch since the entry was last written marks it so. The numbers of the transactions tell that, so a call that is cut off and repeated counts too. A run that a rebuild has given back does not, as far as its entry in the batch shows that.

Each new state of the entry is stored as a note of a rejection before it is written, and so before the run goes. Notes and copies add up in any order, and [go to no later batch](expired-batch-comes-back-empty.md).
If the note can't be stored the run expires all the same, with a warning, or a full disk would never be freed. The next copy then has the entry, as before.

On a real node, the gate gave 0 after a repeated upload and after a lost catalog, and now gives 3. The second was run with a bucket too.

## What is left

- An upload of a run that the batch does not have still ends the doubt, even of an expired one that had passed. A name that is in use for good gets the very same calls, and must not fail for ever for one old failure.
  To tell an expired run's return from a new run, the batch would have to keep the names of all that have expired, with a write and a note for each. That was not built.
- An older version lets a run expire without recording its verdicts, and then removes its files. Nothing is left by which a later version could know, so no fix is possible for those. One that expires beside an upgraded replica might be caught there, which was not tried.

## Test

`ExpiryAfterLossTest.theDoubtSurvivesTheCatalogFromTheMomentThatTheRunGoes`, and in `ExpiredFailuresTest` `alsoAnUploadOfARunThatPasses`, `suchAnUploadHidesNoLaterFailureEither` and `copiesAddUpInAnyOrder`, fail without the fix.
`evenAnUploadOfAPassingRunThatHadExpired` and `evenIfAnOlderVersionHasLetTheRunExpire` are expected to fail.

Two tests asked for the bug, that a repeated upload ends the doubt: the one in `BatchRefusalsTest`, and what is now `oneThatStillGainsRunsIsJudgedByTheRunsThatItHas`. They ask the same of a new run now.
`CallsAfterLossTest.notesGoAfterTheRetentionTimeThoughTheCatalogIsReplacedAndNodesRestart` lets a run expire near its end, which now makes notes. All others must be gone as soon as before, and those three retention times later.

## Cost

A note for each new status among a batch's expired runs, usually one or two. The entry has the batch's start in a new field.
A batch that is only ever sent runs that it has gives 3 from the expiry of a failure until it gains a run or is deleted. If the catalog is lost within a minute of that run, the doubt is back until the next.
