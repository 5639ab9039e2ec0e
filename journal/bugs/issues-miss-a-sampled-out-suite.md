# A suite had no issues, though half of a batch failed it

## How it showed

Runs of two kinds alternated by name, each with its own suite. One suite had no issues, and the batch did not list it.

## Cause

The sample of [digest-omits-a-suite](digest-omits-a-suite.md).

## Fix

The same.

## Test

`BatchGateTest.aSuiteThatOneRunOfManyWasAskedIsInTheDigestAndHasIssues`.

## Cost

The same.

## Review

It was part of [the random histories](digest-omits-a-suite.md#review), which read digests and issues between their calls. Nothing broke.
