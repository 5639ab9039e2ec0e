# Deleting a shared run could still make another batch pass

## Who found it

An independent test of the core.

## How it showed

A `--strict` gate went from 2 to 0 when a run with an unconfirmed verdict was deleted. And a batch passed without its failing run, once a later shard had filled its declared size.

## Cause

[The first fix](deleting-a-shared-run-passes-another-batch.md) left a rejection only for failures and open verdicts, and guessed that a batch which is short now stays short.

## Fix

The guess is gone, and a verdict that is not confirmed in full counts too. That also holds for an expired run that other logs replace.

## Test

`SharedRunsTest.norIfItsVerdictsWereNotConfirmed` and `norIfALaterShardFillsTheDeclaredSize`.

## Cost

A batch with a declared size now gets the rejection too, which only a run of that name mends.
