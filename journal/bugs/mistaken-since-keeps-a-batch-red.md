# A mistaken `--since` keeps a batch's page and digest red

## Who found it

The author of [the gate](../gate.md).

## How it showed

After one gate against the wrong batch, which a read token may ask for, the digest shows 1 for good. Later gates exit as they should.

## Cause

Readers get the gravest of the gates that a batch remembers, so that no page is greener than a pipeline.

## Fix

Open, and no change of the rule can end it. A pipeline that holds a night against the last release, and then against yesterday, makes the very same calls as the mistake and its correction. Its first gate has failed the build, so its page must stay red. `StoredGatesTest` requires that in `everyViewKnowsOfAStricterSince` and `oneGateTooManyTakesThePlaceOfTheLaxest`.
To let a writer's gate clear those of readers would likewise show a pass for a reader's pipeline that failed.

It takes a new call, by which a person withdraws a gate. Until then a mute clears the page, and no gate's exit code is affected.

## Test

`open-bugs/mistaken-since-keeps-a-batch-red`, which is expected to fail.

## Cost

None.
