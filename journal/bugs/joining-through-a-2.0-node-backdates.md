# Adding a failing run to an older batch through a 2.0 node made its failure old

Status: fixed, and since then also for [a join that left no entry](unnoted-join-outlives-its-batch.md). WRONG: a false pass of `--fail-on-new`.

## How it showed

A tester of the fix for [joining an older batch](joining-an-older-batch-backdates-a-failure.md) found it on real nodes. Monday had bound the suite, and a 2.0 node added Tuesday's failing run to it with no suite. A current node then passed Tuesday.

## Cause

The earlier fix rested on the entry `+part`, which a 2.0 node does not write.

## Fix

By [the rule for checks in doubt](deleted-staging-batch-erases-a-clean-night.md#fix), which needs no entry while both batches exist.

## Test

`BatchSuitesTest.aCheckAndAJoinAtTheSameMomentDoNotMissEachOther` has a join that left no entry. The tester's case, with a real 2.0 node, now passes.

## Cost

That of [the rule](deleted-staging-batch-erases-a-clean-night.md#cost).

## Review

The first case was run again, with a real 2.0 node beside a current one, and passes. No other case of mixed versions was tried. See also [the rule's review](deleted-staging-batch-erases-a-clean-night.md#review).
