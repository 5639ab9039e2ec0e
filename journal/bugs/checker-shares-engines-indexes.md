# A slip in a shared index gave a false verdict, confirmed in full

## How it showed

Shown with planted faults in the ranks of timestamps, a key's lookup and a key's holders. The real indexes had none.

## Cause

Engine and checker both took what the trace derives on trust.

## Fix

The checker's view of a run (`Run.audited`) holds each index against the plain columns before it first hands it out: the order of events, the ranks of
timestamps, a variable's lookup, and a map's keys, slots, lookups, holders and sizes (`IndexAudit`). A search is tried on both sides of each place
where its answer changes. A disagreement fails the question. `verify`'s own audit of the order moved there.

## Test

`FaultyIndexesTest` compiles eleven slips into the trace, and allows only the truth or `failed`.

## Cost

Two full-size payments runs, one healthy and one with every bug, took 24.0 s of one core for 22.2 s (medians of three, alternately; 23.3 to 24.2
against 21.1 to 23.1). That includes the exact warnings and the launcher's trial start. Statuses, witnesses and certificates were the same.
After the review had added more audits, two other runs took 23.4 to 34.8 s for 20.2 to 30.6 s, which is too noisy for a ratio; the quickest differ by 16%.

## Review

Five more slips were planted. Three gave false verdicts: in the table of strings, in the lookup of a key that is absent, and in a message's deliveries.
Those indexes are now audited too, as are fields, each event's sends and each state's time. A query that names a string which the run lacks costs one pass
over the run's strings; none of this was timed. Runs with halves of surrogate pairs, odd keys, huge timestamps or no events pass the audit.
