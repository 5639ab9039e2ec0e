# Parts of different ShiViz executions were joined

## Who found it

An independent test of the clients and connectors.

## How it showed

Each process had one empty part, three tests became two runs, and a violation passed.

## Cause

Parts were numbered after the empty ones had been dropped, and titles never compared.

## Fix

If all files have the same titles, parts go by title. Otherwise the import refuses parts whose titles differ, or whose places an empty part leaves open.

## Test

`ShiVizFilesTest.partsGoTogetherByTheirNamesThoughSomeAreEmptyOrInAnotherOrder`, `partsThatMayNotBelongTogetherAreRefused`.

## Cost

Titles that name their process need a `--delimiter` that leaves it out.
