# A check that is asked just as its run joins an older batch counts for that batch

Status: fixed, and since then also for [a later batch that is then deleted](unnoted-join-outlives-its-batch.md). WRONG: a false pass of `--fail-on-new`.

## How it showed

The developer of [the fix for the orders one after another](joining-an-older-batch-backdates-a-failure.md) found it by reading, and showed it in simulation. It has not been seen on a real node.
Tuesday asks a run a suite while an upload adds that run, with no suite, to Monday, which has bound the suite. The check then counts for Monday, so its failure is old on Tuesday.

## Cause

Each call looks for the other's effect before it commits its own (`BatchSuites.beforeAsking` and `beforeJoining`). If both look first, neither gives Monday the entry `+part`.

## What was tried

The join gave the older batch `+part` for every version that it had bound. That was built, and passed the four sequential cases on a real node. It was taken out, because the entry stays:
by reading, the run would never count for that batch, even once the batch has asked it by name, and a clean night with fewer runs can hide that an issue is back.
A second look after the commit was not built, since an upload's answer must not need the catalog once its run is safe.

## Fix

By [the rule for checks in doubt](deleted-staging-batch-erases-a-clean-night.md#fix), which needs no entry while both batches exist. That file has the cost.

## Test

`BatchSuitesTest.aCheckAndAJoinAtTheSameMomentDoNotMissEachOther`. It was an expected failure that looked for the entry, and now looks at whether the check is in doubt.

## Review

The race was not tried on real nodes. The changed test was read and run. It keeps the seed and both orders of calls, and no longer allows a failure. It can't be compiled before the fix; with `isBrought` taken out of the doubt it fails.
What it no longer asserts, that the calls one after another leave an entry, is asserted by the first line of `notEvenIfTheLaterBatchIsThenDeleted`, which fails if `beforeAsking` leaves none. So the two are as strict, but that either `+later` or `+part` will now do.
Like the old one it stops short of the gate: all of `BatchSuitesTest` passes if `BatchHistory` ignores the doubt. By reading, `BatchGateTest` covers that. See also [the rule's review](deleted-staging-batch-erases-a-clean-night.md#review).
