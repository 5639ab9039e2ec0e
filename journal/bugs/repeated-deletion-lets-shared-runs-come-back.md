# Runs that another batch shares came back into a deleted batch

Status: fixed, but for [what is left](#what-is-left). It was WRONG: a part of a deleted batch could pass. No run was lost.

## How it showed

A tester found it on three real nodes. A batch of 80 runs, 70 of which are also in another batch, is being deleted, and its node is killed. The deletion is finished, the batch is 404, and the catalog is then lost and rebuilt.
The batch was back with 16 runs and no rejection. There were two ways:

1. The client repeats the deletion elsewhere. This came with `c24c2a01`, [which is undone](replaced-deletion-rejects-a-sound-night.md#a-fix-that-was-undone).
2. Nobody repeats it, and a coordinator finishes it. This is older. `cutcheck digest` exited with 0.

## Cause

A shared run leaves the batch in the catalog first, and its manifest is written after that. The kill falls between the two for up to 16 runs. Whoever goes on no longer finds them in the batch, and did not write their manifests.
Once the deletion's end was stored, no rebuild took them out again.

## Fix

A repeat leaves the first deletion's note open, as it did before. A coordinator that finishes a deletion stores the manifests of all runs whose records say that they have left the batch, and only then its end (`CatalogArchive.awaitManifestsOfThoseThatLeft`).

## Test

`WholeBatchDeletionTest.whoeverFinishesItStoresTheManifestsOfRunsThatHadLeftBeforeItsEnd` failed without the fix. It checks the order of the writes, and does not rebuild.
The tester's script was run again on three real nodes in both ways, and the batch stayed deleted. That proves little, since its kill must hit a short gap: the second way also passed 5 of 5 times without the fix.
So that way was run with a bucket that holds back the manifests until the kill, once each. Without the fix 16 runs came back and the digest exited with 0. With it the batch stayed deleted.

## Cost

No format changes. A coordinator that takes up a deletion, which it also does with one that lasts more than 3 to 6 seconds, reads every run's record once, and writes the manifests of the batch's shared runs once more. That was not measured.
While one of those can't be stored, it does not end the deletion, and reads of the batch get 503.

## What is left

Both were found by reading, and no fix was tried. Each needs a loss of the catalog before those manifests are next written.

- The coordinator is of an earlier version. `OpenBugsTest.aSharedRunStaysOutOfABatchWhoseDeletionAnEarlierVersionHasFinished`, in the store, shows it in simulation, and is expected to fail.
  It takes that version's steps by hand, and runs no older node. With the fix's step added to them, it passed.
- A coordinator that helps a slow node is itself killed between a run's two steps, and that node then ends the deletion. No test shows this one.

## Review

By a tester who did not write it, on three real nodes, each case once. No regression was found.

- With the bucket that holds back the manifests, 16 runs came back just before the fix, and the digest exited with 0. With the fix the batch stayed deleted.
- No fault, on disks: three deletions of 1,080 to 1,200 runs, about nine in ten of them shared, got 200 in 7 to 9 s. Both coordinators took each up, and went on for some seconds after the answer.
  What was sent to the batch at once stayed: two runs, a rejection, and 300 runs. The 300 were also there after a rebuild; the other two batches were not read successfully after theirs.
  In that case the coordinators warn that the deletion "has left some of it", though it has not.
- The deleter of 1,080 runs was killed and left down. The batch was 404 after 13 s, also after a loss of the catalog, and the other batch was whole.
- With a coordinator's store on a full disk, a deletion through another node got 200. With the deleter killed as well, the batch stayed 503 until that node was back, and was then finished with the disk still full. It is the same before the fix.

By reading, a coordinator that can't write a manifest of its own never ends such a deletion now, so with both coordinators' disks full it waits for room, or for a repeat through another node.
Not tried: upgrades, more than three nodes, a catalog of more than 1,200 runs, and the two cases that are left. The Java tests were not run.
