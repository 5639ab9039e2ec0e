# A second restore used the first one's positions again

## Who found it

An independent test of restores.

## How it showed

A cluster was restored twice from one backup, the second time with a node down. That node's return stopped the cluster, and `--force` then took its abandoned history, so a pinned run got 404.

## Cause

A forced rebuild jumped a fixed distance beyond what the nodes at hand knew, so both restores landed in one place.

## Fix

It jumps to a position that the time of day gives, 256 to a second, or [whole jumps beyond that](forced-rebuild-leaves-no-margin.md).

## Test

`RebuildTest.aNodeThatKnowsOnlyEarlierRestoresUndoesNothing`.

## Cost

Positions are larger. A higher rate would take the audit's ids beyond 2^53 before 2042.
