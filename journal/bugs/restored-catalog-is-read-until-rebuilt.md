# A catalog that had gone back in time was read until it was rebuilt

## How it showed

In the races `most_keepers_lost` and `catalog_restored` ([run 13](../promise-checks.md)), and then on one real node. It takes no restore by an operator: it is enough that the one ZooKeeper server
that keeps its folder had lagged. A run that was deleted in the lost time was there again, and a check of it got 202. A pin was not shown, and an ad-hoc query that had been answered was 404.
An issue whose mute was taken back was muted again, so `digest --fail-on-new` exited with 0.

## Cause

The nodes [refused only what concerned a run or a check that the catalog lacked](restored-catalog-passes-without-its-runs.md). The manifests, notes and shared records knew of the other changes too, but only a rebuild read those.

## Fix

- Suites, rejections, mutes and merges are put back before a node serves.
- Every other difference is noted as a `LostCall` in `MissingRuns`: the deletion of a run or of a batch, a pin, a tag, a batch that was joined or left, a query, a cancellation or resumption, a final verdict.
  What would deny it gets 503 with the cure: the run, that check, its batches, the lists, every issue, and the digests that compare with such a batch. A call counts only while the catalog lacks it.
  These are not put back at once, so that no start of a node deletes or unpins anything on one disk's word.
- The same logs, uploaded anew, no longer pass for the run that was lost, also in a new batch. An upload under a name whose deletion was lost makes that deletion first, and gets 201.
- Once one disk has shown a loss, all reads and uploads get 503 until so many disks have been compared that no other can know more (`CatalogComparison`).
- The first node to be ready may be the one whose disk knows nothing, as after it was cut off. So in a new session a node also waits until enough others have compared, or one says that it has waited:
  up to 30 s for nodes that are at it, and 2 s for those that are absent.
- Pins, tags, uploads and deletions of the other runs go on, since those [order themselves after what was lost](rebuild-undoes-pin-and-renewal.md).

What no node can know is [still open](loss-is-unknown-until-a-disk-shows-it.md).

## Test

`LostCallsTest`, on disks and on a bucket, and `RecoveryTest.aRestoredCatalogDeniesNoCallThatItHasLost` for the routes.
`RecoverySimulationTest.untilThenEachRunIsRefusedOrAsItWasAcknowledged` tries random calls, and that a sound cluster refuses nothing. Its seed 46 found that the entry of one lost run hid a later one of the same name: each has its own now.
The two races broke nothing at `64bb35cc`, with the seed of run 18.

## Cost

More gets 503 between a restore and its rebuild, and with more than about a thousand lost calls everything does. One or two more reads of `/missing` for most calls.
In each new session a node reads its notes and its runs' checks. None of that is measured. `/missing` has the new keys `calls` and `unheard`, and there are the calls `/peer/compare` and `/peer/compared`.
A node that starts while two others are down, and none is ready, is ready 2 s later.

## Review

False alarms were looked for. Reading found [three](sound-cluster-misses-a-call.md), which are mended, and real nodes showed [a false pass](lost-run-mends-a-later-rejection.md).
None came from four real nodes under five clients' random calls, while nodes were killed, paused and given old disks: for about 200 s each, in upgrades from 1.0 and from 54240ace, with a `--retention` of 25 s, and on a bucket.
`RecoverySimulationTest.aSoundClusterMissesNothing` compares disks in the middle of calls and faults.

Where two acknowledged runs have one name, as in [returning-keeper-splits-catalog](returning-keeper-splits-catalog.md), that name gets 503 until a rebuild, which is what that reproduction spends 640 s on.
That stays: either verdict would be of other logs for one of the two clients, and the rebuild is what tells the operator. On real nodes it did, and the name was then answered, also after an election.
