# No hook heard of an issue's end after a short night

## Who found it

An independent test of the gate.

## How it showed

`issue.gone` never came. With `--since` it came every night.

## Cause

The digest listed a gone issue only if the batch before had it.

## Fix

It lists those that this night has ended, by the line's nights.

## Test

`RegressionsTest.theFirstWholeNightWithoutAnIssueSaysThatItIsGone`, which fails on 3.0.

## Cost

None that was seen.
