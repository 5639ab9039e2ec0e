# A batch that was begun anew moved older nights behind later ones

Status: fixed. WRONG: a false pass of `--fail-on-new`, which [an earlier fix](wrong-clock-reorders-nights.md) had caused. 2728ba34 does not have it.

## How it showed

A tester of the operator's tools found it on real nodes, with right clocks. The batch `staging` shared a run with a night. The catalog was copied after `sun` and `mon`. Then `tue` ran, and `staging` was deleted and begun anew.
After the restore and its rebuild the order was `tue staging sun mon`. A failure that returned after the clean `tue` passed the gate.

## Cause

The shared run kept the batch's znode in being, so the rebuild wrote the later start into it. `BatchOrder` took that start to be as old as the znode, and put all that had begun since behind it, as it does after a fast clock.

## Fix

A start that is later than its znode counts from the transaction that wrote it (`BatchOrder.begunBy`), for the order and for the manifests' `batchesFollow`. One that is only written anew keeps its place.

By reading, this gives up one case: a batch of a fast clock whose znode a rebuild has made, and which a second rebuild finds to have outlived its deletion. Nights that began between the two are then compared with it by date.

## Test

`BatchTableTest.oneThatWasBegunAnewInTheLostHistoryMovesNoOther` fails without the fix. `oneOfAFastClockThatHasOutlivedItsDeletionKeepsItsPlace` guards what must not change.
The first case passes on one real node, with disks and with a bucket.

## Cost

None.

## Review

Somebody who did not write it reran the first case on one real node, with disks and with a bucket, and went on to a second restore of that copy and a loss of the whole catalog. The order and the gate were kept each time.
Wrong clocks, several nodes, older versions and the unit tests were not run.
