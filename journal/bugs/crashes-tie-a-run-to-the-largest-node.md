# A few kills tied a run of 3.0 to the largest node

## Who found it

An independent test of the storage's fixes.

## How it showed

After four kills during one search, every job of that run waited for a slightly larger node that was down.

## Cause

[A fix](large-run-still-strands-on-small-nodes.md) took any job that was set aside for one that lacked memory.

## Fix

Only a failure that names memory counts.

## Test

`UnequalNodesTest.killsAndOtherFailuresSayNothingOfItsSize`.

## Cost

A run of 3.0 whose reading ends the node's process, before that can note why, stays where it is.
