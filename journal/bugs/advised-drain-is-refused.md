# The drain of a lost node of three was refused

## Who found it

An independent test of 3.0 on real processes.

## How it showed

A 503 advised a drain, which got 409.

## Cause

A drain asked for `--copies` members even if it took none away.

## Fix

It asks only if it does. Where no node can replace it, a node that was given up leaves the rows of files that have a majority of their copies.

## Test

`DrainTest.aLostNodeOfThreeCanBeGivenUp`.

## Cost

None known.
