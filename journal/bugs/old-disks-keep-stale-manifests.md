# A node with an old disk was ready with stale manifests

## How it showed

A tester of the fix of [replaced-disks-lose-manifests](replaced-disks-lose-manifests.md) found it. 300 runs were pinned and joined a second batch. Each of three nodes came back in turn with its `store` folder from before that, and was ready with 20 to 44 manifests current.
When the `keeper` folders were lost too, the rebuild exited with 0, and 55 to 59 runs lacked the pin and the batch.

## Cause

Catching up asked only whether a run had a manifest. Stale ones were left to the scan, which renews 100 in a round.

## Fix

`ReplicatedStore.catchUp` compares the manifest of each run on the disk with the run's entry, and renews all that are stale or missing, as the scan would. It does so in a large cluster too.
As with logs, it gives up after 15 s in which none could be stored, so that a full disk does not keep a node from serving. As in the scan, a change that the run's entry does not show is not noticed.

## Test

`ReplacedDisksTest.anOldDiskRenewsItsManifestsBeforeItIsReady` fails without the fix. The first case passes on three real nodes, each of which is ready with all 300 manifests current.

## Cost

A start reads the entry and the manifest of each of the node's runs once more. A run that has changed, or has an unfinished check, costs a few more reads and perhaps a write, eight runs at a time. After an upgrade from 1.0 that is every run. Not measured.
No format or call has changed.

## Review

Run on real nodes. The first case passes on three. One node with 130 runs, and four manifests that were empty, cut short or not manifests at all, became ready and had renewed them.
It then started on a restored catalog that lacked a pin and a batch of each run, and lost that catalog too. The rebuild brought all back, so renewing had not set the manifests back. No fault was found. The time of a large start was not measured, and the test was not run without the fix.
