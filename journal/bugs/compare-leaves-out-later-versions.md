# `compare` left out an edited suite

## Who found it

An independent test of the gate.

## How it showed

After `recheck` had found failures, it showed none.

## Cause

It kept one version for each name.

## Fix

It also compares each further version that either batch has.

## Test

`AcrossNightsTest.everyVersionThatABatchWasAskedIsCompared`, which fails on 3.0.

## Cost

It reads both batches once more for each.
