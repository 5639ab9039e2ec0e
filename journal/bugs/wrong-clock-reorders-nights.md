# A wrong clock changed the order of the nights

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): stored, not inferred. This file is about 2.1.
Its state then: open only in the cases under "What is left", each of which needs a wrong clock and a rebuild. WRONG: a false pass of `--fail-on-new`.

## How it showed

A tester of the core found it on real nodes. The clock of ZooKeeper's leader was two days fast while a clean night began. On the next night an issue was back, but the gate passed, and the list called the issue gone.

## Cause

Batches were sorted by the time of day at which their znodes were made.

## Fix

A batch now comes after all that the catalog had when it began, by the numbers of the transactions (`BatchOrder`). That goes for batches that older versions have begun too. The dates that are shown stay as the clock gave them.

A rebuild loses those numbers. So a manifest names the starts of the batches that its own follows though their dates are later (`batchesFollow`), and a rebuild keeps that list beside the batch's date.
Those batches are put just before it. While clocks are right there is no list, and nothing changes.

A night that begins between a restore and the rebuild can't name one that the catalog has lost. But the nodes compare their files with a restored catalog before they serve. If they miss a run whose batch has a date in the future, the catalog records that start with the present transaction (`/missed-starts`).
Each batch that begins later follows it, in the catalog and in its manifests. On a real node such a night came before the lost one, and its returned issue passed the gate. Now it fails, on disks and with a bucket, and after another loss too.

The newest of several drafts is the one that the latest transaction has stored.

## What is left

- A batch that begins after a loss, and before any node has missed the last night, has only its date to be compared by. So it has if the clock goes back only after that. A catalog that was lost as a whole misses nothing in that way, but its nodes take no uploads until the rebuild once a disk has shown the loss.
  Without a record no fix is possible: a night that the catalog has kept from before the lost one has the same date and transaction, and must come before it.
- There is no list in the manifests that older versions have written, nor if it would name over 64 batches, or the catalog has over 2,000. Such batches come back by their dates, and so before all that the catalog has kept from a fast clock's night on, as the review found.
- A rebuild stores drafts in the order in which it meets them, whatever the clock says, by reading.

## Test

`BatchTableTest.nightsAreInTheOrderInWhichTheyBeganWhateverTheClockSaid`, `andStaySoThroughARebuildAndAnother`, `alsoBesideThoseThatARestoredCatalogHasKept` and `andBesideOneThatHasBegunSinceTheLoss` fail without the fix.
The second replaces a test that was expected to fail, and rebuilt from the starts alone: it goes through manifests, as a rebuild does. `evenIfTheWrongDateWasTheLastBeforeTheLoss` is expected to fail.
`andBesideThoseThatHaveBegunSinceARestoredCatalogMissedTheLast` and `SuiteVersionTableTest.theNewestDraftIsTheLastToBeStoredWhateverTheClockSaid` fail without the third part.

## Cost

A manifest has a new field after a wrong clock, which older nodes ignore, and takes one or two more reads of the catalog. A node reads the starts of all batches once for each batch of which it writes manifests.
`/missed-starts` exists only after a restore with a wrong clock, has at most 64 starts, and costs one more read there and for a list of rebuilt batches.

## Review

Read, and run on one real node, by a tester who did not write it. The original case passes. The order of 40 batches was right through rolling upgrades from 1.0, 2.0 and 2728ba34, and after a lost catalog's rebuild.
The tests pass, and were not run without the fix. No existing test was made weaker.

**The fix makes one case worse**, in two runs of two. One night begins by a fast clock, and later ones by a right one. If a rebuild brings one of the later back, it comes before all from the wrong one on, since only they are lifted to that date.
A clean night so became the oldest, and the next night's returned issue passed the gate. 2728ba34 fails that gate, as it should.

That review is of the first part. The list in the manifests came after it, and mends that case wherever there is a list.

The second part was read, and run on one real node, by somebody else who did not write it. The first review's case now fails the gate, as it should.
Eight nights that share a run, two begun by a fast clock and one by a slow one, kept their order through three rebuilds and a deletion, on disks and with a bucket. Nothing was found. A wrong clock was not tried with mixed versions.
`andStaySoThroughARebuildAndAnother` is as strict as the test that it replaces: it has the same nights and asks for the same order, by an assertion, and after two rebuilds. It and the two beside it fail if a rebuild does not restore the lists.

The third part was read, and run on one real node, by somebody who did not write it. Its case fails the gate as it should, on disks and with a bucket, and after another loss.
Eight nights, of which a restore lost four and two began before the rebuild, kept their order through that and a lost catalog, with a fast, a slow and a right clock for two of the lost. Nothing was found. The drafts were only read, and mixed versions were not tried.
