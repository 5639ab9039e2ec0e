# After a rebuild, a suite's bare name may mean a later version in a batch that never named the suite

Status: fixed. WRONG for the summary by a bare name, which says whose it is. Nothing was lost, and no verdict changed.

## How it showed

The review of an earlier fix found it on a real node, beside one without faults. A batch was never asked a suite. Its only run got version 1, and then version 3 through a later batch.
The batch's summary was of version 1, and after a rebuild of version 3. It does not take two restores.

## Cause

Without a binding, only the order of the catalog's transactions says whose a shared run's check is, and [a rebuild lost that](new-failure-backdated-by-shared-run.md). The newest version then won.

## Fix

The manifest of a shared run has `askedBefore`: for each of its batches, the suites that it had when it joined. `CheckTiming` takes that from the order of the transactions, whichever version has made them.
A rebuild puts each list into the run's znode in that batch, which no version ever rewrites. `CheckTiming` reads it there, so it passes on to later manifests and rebuilds.
On disks, a shared run's manifest without the field counts as out of date, and is renewed in the background. In a bucket it gets the field with the run's next change.

The order stays unknown if the run comes back from an older node's manifest or from a backup, if an older node does the rebuild, or if a list is over 4,000 bytes. Then the first fix still applies: `BatchSuites.likeliest` prefers a version that none of
the run's other batches has bound.

## Test

`BatchSuitesTest.norThatWhichALaterNightHasNotBoundEither`, and `rebuildsChangeNoNightsVersionsWhateverTheRunJoinsLeavesAndIsAsked`, which holds a run that is rebuilt after each random call against a twin that never is. Both fail without the fix.
`withoutOneItsBareNameIsNotThatWhichAnotherNightHasBound` now rebuilds from a manifest without the field, so that it still tests the first fix.
On a real node, with each version asked of the run itself, both summaries stayed the same through two losses of the catalog.

## Cost

The manifest of a shared run reads its znodes in its batches, and its checks once more. A summary of an unbound batch may read the bindings of its runs' other batches. Neither was timed. Older versions ignore and drop the field.

## Review

Read, and run in the [mixed clusters and random histories](later-batch-loses-an-unasked-binding.md#review) of the receipts. A 2.0 node rebuilt from the new manifests without an error.
No bare name changed its meaning there. In 2 of 35 histories with restores, a night's count of shared runs changed by one.
In one of them a batch that was deleted and begun again kept its run's old znode, and became a night. A run of about 400 random calls on three nodes that were upgraded from 2.0 showed such changes in an issue's nights too,
and once a batch's list of suites lost a version. Those were not traced.

`withoutOneItsBareNameIsNotThatWhichAnotherNightHasBound` is as strict as before. It has all its old assertions, on the same information that a manifest used to have, and repeats them after a second rebuild.
It fails if `likeliest` ignores the other batches' bindings, and no other test of its class does.
