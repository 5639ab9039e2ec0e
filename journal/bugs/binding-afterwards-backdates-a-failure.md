# Another run's upload to an older batch made tonight's failure old

Status: fixed, and since then also for [a join that left no entry](unnoted-join-outlives-its-batch.md). WRONG: a false pass of `--fail-on-new`.

## How it showed

A tester of the fix for [joining an older batch](joining-an-older-batch-backdates-a-failure.md) found it on real nodes. An older batch had Tuesday's failing run, but was never asked the suite. One other run was uploaded to it with the suite, and Tuesday passed.

## Cause

A binding that came after the run's check was taken for a check of the whole batch, but any upload makes one.

## Fix

By [the rule for checks in doubt](deleted-staging-batch-erases-a-clean-night.md#fix). Only the entry `+all` now says that the whole batch was asked.

## Test

`BatchGateTest.anotherRunsUploadDoesNotGiveAnOlderBatchTonightsFailure`, which fails without the fix.

## Cost

That of [the rule](deleted-staging-batch-erases-a-clean-night.md#cost).

## Review

Run on one real node. The first case passes, in both orders. So did random histories in which other runs bind the older batch late. The test was not run without the fix. [The rule's review](deleted-staging-batch-erases-a-clean-night.md#review) has the faults that the rule has caused.
