# Digests and issues got 503 for good, once the nights had many versions of a suite

## How it showed

In the simulated cluster, 24 nights with a version of 200 KB each, or one night with all of them, got "too many large suites" on an idle node. So did two of the heaviest suites.
Smaller suites reach that with more nights, and a digest reads up to 200.

## Cause

[The bound on readers' suites](readers-keep-heavy-suites.md) counted each suite until the call's end, though the call had long done with it. A night's versions were also all parsed before any was counted.

## Fix

`BatchHistory` takes one version at a time, and gives it back (`SuiteLoans.briefly`). A night whose counts are kept needs none. Two heavy suites may always be lent, as far as the whole bound allows: tonight's, and an earlier one.

## Test

`ManyVersionsTest`, and `SuiteCacheTest.twoOfTheHeaviestSuitesCanBeReadAtOnce`.

## Cost

Suites are parsed within a digest's turn. The bound of about 100 MB is as it was. Speed was not measured.

## Review

On a real node with a heap of 400 MB, 26 nights with a version of 200 KB each got their digest and their issues. One night with many versions was not tried. Nothing was found.
