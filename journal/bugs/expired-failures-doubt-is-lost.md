# The doubt about a night with an expired failure can be lost

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): stored, not inferred. This file is about 2.1.
Its state then: open only in the cases under "What is left". WRONG: a false pass, of a night that is older than `--retention`.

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

## Review

Read, and run on real nodes by somebody who did not write it. Both first cases now give 3: the repeated upload, and the lost catalog on one node, on three, and with a bucket. The doubt also outlasts a loss after its notes have gone. Its tests were not run without the fix.
A later night of the same name passed and kept its place after the old one had expired or been deleted, through restarts and a lost catalog, on disks and with a bucket. So did a name that is still in use, on disks. No sound cluster asked for a rebuild, and all notes went in time. Full disks were not tried.

**The notes caused a new bug**, if the catalog does not know that the old night has ended. At the next restart its note goes to a later night of that name, which then gives 3. Once that gains a run it counts as in use, and passes after its own failure has expired.
It showed when the catalog was lost between the last run's expiry and the sweep of batches (three runs of three), and after the restore of a backup from before the night (one run). The first did not show without the fix, or after the sweep.
Neither shows with [the fix of that](expired-nights-note-goes-to-a-later-night.md).

A node of 2728ba34 removes the entry when it sweeps the batches, and the night passes, as it did before this fix. Now the note brings the doubt back when that node is upgraded. Runs that a node of 2.0 or 2728ba34 let expire left no doubt, as is said above.
