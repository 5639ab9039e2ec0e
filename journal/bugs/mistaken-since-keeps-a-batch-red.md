# A mistaken `--since` kept a batch's page and digest red

## Who found it

The author of [the gate](../gate.md).

## How it showed

After one gate against the wrong batch, which a read token may ask for, the digest showed 1 for good. Later gates exited as they should.

## Cause

Readers got the gravest of the gates that a batch remembered, so that no page was greener than a pipeline. A pipeline that holds a night against two batches makes the same calls as a mistake and its correction, so 3.1 left it open.

## Fix

The rule now says which gate counts: [the last one](../recorded-answers.md) of a token that may write, and on a line none with `--since`.

## Test

`StandingTest.aSinceIsNoPartOfTheStandingOfABatchWithALine`, `withoutALineTheLastGateStands` and `aReadersGateWritesNothing`.

## Cost

A pipeline whose `--since` gate fails a night has a page that does not show that.
