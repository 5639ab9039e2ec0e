# Three nodes shortened the retention of four that were down

## Who found it

An independent test of the operator's tools.

## How it showed

The workers were stopped, and the three keepers restarted with a lower `--retention`. A run that a worker had acknowledged was deleted.

## Cause

A promise names five of its nodes at most, and only those counted as away.

## Fix

Where a promise has had so many, every node that left within its time, and is not drained, counts as away.

## Test

`ClusterTermsTest.threeNodesDoNotShortenItForFourThatAreOnlyDown`.

## Cost

While many nodes are down, a lower retention takes effect later, or once they are drained.
