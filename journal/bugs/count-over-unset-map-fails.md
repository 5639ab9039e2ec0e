# count-over-unset-map-fails

## Who found it

An independent fuzzing of the engine.

## How it showed

`count(p.up for p in procs for k in p.locks)` was `failed`, with a NullPointerException, on a run that lacks the map as `unset` allows.

## Cause

Fitting replaced each read of an absent name by its zero, but left loops over an absent map's keys. The normal form then turned such a count into the map's size, which was a new read.

## Fix

Fitting also replaces each aggregate over such keys by its value over nothing, so no rewrite sees one.

## Test

`UnsetNamesFuzzTest` takes names out of random runs, and compares random queries, peaks and graphs with brute force; each is also explained and diagnosed. It found this exception before the fix. After it, 12,000 questions were right.

## Cost

None.
