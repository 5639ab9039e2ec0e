# A suite called `asked-questions` was no part of its batch's standing

## Who found it

A review of the source left it as a lead.

## How it showed

In memory: a batch listed such a suite as exploratory, if its one question was called `query`. `digest` and the page skip those.

## Cause

What the page had stored was known by a pattern of names.

## Fix

The name must end in the hash of the suite's text, as the page makes it.

## Test

`PageQuestionsTest`, of which two cases failed before. `NamedTokensTest` now gives its stand-in for the page such a name.

## Cost

None.
