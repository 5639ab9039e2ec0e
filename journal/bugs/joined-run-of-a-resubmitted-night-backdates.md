# A night that was sent again passed, if its run had joined an older batch

Status: fixed, and since then also for [a join that left no entry](unnoted-join-outlives-its-batch.md). WRONG: a false pass of `--fail-on-new`.

## How it showed

A tester of the fix for [joining an older batch](joining-an-older-batch-backdates-a-failure.md) found it on real nodes. Tuesday's failing run was added to an older batch with no suite. Tuesday was deleted and sent again, and passed.

## Cause

Once Tuesday was gone, only a batch without a binding distrusted a check that the run had brought along. One that the run got after the join had left no entry.

## Fix

By [the rule for checks in doubt](deleted-staging-batch-erases-a-clean-night.md#fix). The second case was closed by the entry that a check now leaves in batches that its run has joined from a later one.

## Test

`BatchGateTest.norDoesDeletingTonightOnceItsRunHasJoinedThatBatch`, which fails without the fix.

## Cost

That of [the rule](deleted-staging-batch-erases-a-clean-night.md#cost).

## Review

Run on one real node. Both first cases pass, and so did random histories in which the night is deleted and sent again. The test was not run without the fix. See [the rule's review](deleted-staging-batch-erases-a-clean-night.md#review) for the faults that the rule has caused.
