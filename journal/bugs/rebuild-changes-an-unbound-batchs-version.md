# After a rebuild, a suite's bare name may mean a later version in a batch that never named the suite

Status: open in part. WRONG for the summary by a bare name, which says whose it is. Nothing is lost, and no verdict changes.

## How it showed

On a real node, beside one without faults. A batch was never asked a suite. Its only run got version 1, and then version 3 through a later batch.
The batch's summary was of version 1, and after a rebuild of version 3. It does not take two restores.

## Cause

Without a binding, only the order of the catalog's transactions says whose a shared run's check is, and [a rebuild loses that](new-failure-backdated-by-shared-run.md). The newest version then won.

## Fix

`BatchSuites.likeliest` prefers a version that none of the run's other batches has bound. That mends the case above.
It fails if both versions are bound elsewhere, or neither: as when each was asked of the run itself, or through an older node. Those need the order in the manifests, which was not built.

It takes a batch that has not named the suite, and in which each run that has the earlier version is shared. The batch lists both versions then, and a digest that names no suite covers both.

## Test

`BatchSuitesTest.withoutOneItsBareNameIsNotThatWhichAnotherNightHasBound`, and `norThatWhichALaterNightHasNotBoundEither`, which is expected to fail.

## Cost

Such a summary reads the bindings of its runs' other batches; not measured.
