# A gate with other options got 428

## Who found it

An independent test of the gate.

## How it showed

`curl` with `strict=true` was refused after a shard's plain gate.

## Cause

A standing was treated as a client's setting.

## Fix

No gate needs a position. One without it is answered but not recorded if its other options would soften the standing for the same content.

## Test

`StandingTest.aGateWithOtherOptionsNeedsNoPosition`.

## Cost

A standing of 4.0 has no exit code in its row, so only a gate with a position changes its options.
