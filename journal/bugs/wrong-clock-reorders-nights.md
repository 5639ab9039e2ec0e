# A wrong clock changed the order of the nights

Status: open only for batches that a rebuild has brought back. WRONG: a false pass of `--fail-on-new`.

## How it showed

A tester of the core found it on real nodes. The clock of ZooKeeper's leader was two days fast while a clean night began. On the next night an issue was back, but the gate passed, and the list called the issue gone.

## Cause

Batches were sorted by the time of day at which their znodes were made.

## Fix

A batch now comes after all that the catalog had when it began, by the numbers of the transactions (`BatchTable.order`). That goes for batches that older versions have begun too. The dates that are shown stay as the clock gave them.

A batch that a rebuild has made has only its date, so a rebuild after a lost or restored catalog brings the wrong order back. Nothing was built for that, for lack of time.
Manifests would need the order beside the date, which also names the batch in its deletion. To date each batch after the last would carry one wrong date into all later ones.
The newest of several drafts is still chosen by the clock too, by reading.

## Test

`BatchTableTest.nightsAreInTheOrderInWhichTheyBeganWhateverTheClockSaid`, which fails without the fix. `andStaySoThroughARebuild` is expected to fail.

## Cost

None.

## Review

Read, and run on one real node, by a tester who did not write it. The original case passes. The order of 40 batches was right through rolling upgrades from 1.0, 2.0 and 2728ba34, and after a lost catalog's rebuild.
The tests pass, and were not run without the fix. No existing test was made weaker.

**The fix makes one case worse**, in two runs of two. One night begins by a fast clock, and later ones by a right one. If a rebuild brings one of the later back, it comes before all from the wrong one on, since only they are lifted to that date.
A clean night so became the oldest, and the next night's returned issue passed the gate. 2728ba34 fails that gate, as it should.
