# A second restore used the first one's positions again

## Who found it

An independent test of restores.

## How it showed

A cluster was restored twice from one backup, the second time with a node down. That node's return stopped the cluster, and `--force` then took its abandoned history, so a pinned run got 404.

## Cause

A forced rebuild jumped a fixed distance beyond what the nodes at hand knew, so both restores landed in one place.

## Fix

It jumps to a position that the time of day gives, 256 to a second. If a known position is beyond that, it makes the fixed jump.

## Test

`RebuildTest.aNodeThatKnowsOnlyEarlierRestoresStopsNothing`.

## Cost

Positions are larger. They can still be used again if the clock has gone back between two forced rebuilds, or the lost history has averaged over 256 blocks a second since the first. A higher rate would take the audit's ids beyond 2^53 before 2042.
