# A mistaken `--since` keeps a batch's page and digest red

## Who found it

The author of [the gate](../gate.md).

## How it showed

After one gate against the wrong batch, which a read token may ask for, the digest shows 1 for good. Later gates exit as they should.

## Cause

Readers get the gravest of the gates that a batch remembers, so that no page is greener than a pipeline.

## Fix

Open. None was tried: nothing tells a mistaken gate from a meant one.

## Test

`open-bugs/mistaken-since-keeps-a-batch-red`, which is expected to fail.

## Cost

None.
