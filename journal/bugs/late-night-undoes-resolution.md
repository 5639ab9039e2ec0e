# A night that was recorded late opened a resolved bug

## Who found it

An independent test of the gate.

## How it showed

`PUT …/night` came after `--resolve`, and the bug's return passed. A late copy of a resolution closed a reopened bug.

## Cause

Nights and resolutions were ordered by their arrival.

## Fix

A resolution has its call's position, and only a night whose batch was made later reopens the bug. A late resolution takes its place among the nights, or gets 503. See [the rule for resolutions](../resolutions-and-repeated-gates.md).

## Test

`ResolutionsTest.aNightThatIsRecordedLateDoesNotOpenIt` and `aLateCopyOfAResolutionIsRefusedOnceANightHasReportedTheReturn`.

## Cost

If a night is under way at a resolution and the bug is not fixed, two nights fail.
