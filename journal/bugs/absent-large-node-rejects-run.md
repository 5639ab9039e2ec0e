# A run is rejected while every node that it would fit is down

Status: open

## How it showed

Of three nodes, only one had the memory for a run. While it was down, the others answered 422 `too_large`, which no client repeats. The batch records the rejection, so nothing passes by it.

## Cause

A node asks its present peers for their memory: see [small-peer-rejects-sound-logs](small-peer-rejects-sound-logs.md). Nothing remembers that of an absent one.

## Fix

Not attempted. Keep the largest memory of a recent member in the catalog, and answer 503 below it.

## Test

`open-bugs/absent-large-node-rejects-run/reproduce`, which is expected to fail.
