# A run that was pinned during its deletion lost verdicts

## How it showed

A run with 2,100 ad-hoc verdicts was pinned while its batch was deleted. It stayed, without 1,000 of them.

## Cause

`RunTable.delete` removed checks 1,000 at a time while the run still existed, and nothing finished or undid that.

## Fix

The first transaction decides, for every kind of deletion and for expiry. It writes the tombstone, takes the run out of its batches, and *dooms* its record, which reads as no run from then on.
The checks are cleared away by the same node, by the next upload of the name, or by a coordinator.

## Test

`WholeDeletionTest`: a pin before each transaction, a node that dies in between, and a new run of the name.

## Cost

One more transaction for such a run, and one more read to list or count runs (not measured). A doomed record has the least `clock`, and an entry under `/doomed`.
Until it is cleared away an older node still sees a run there, which it takes for one to expire. An upload or a pin through such a node can keep it, as before.

## Review

With real nodes, a run with 3,100 verdicts was deleted, and the deleting node paused halfway. A pin got 404, and other logs got 201 under the name. None of 443 old queries was served for them.
Asked again, each had the new logs' verdict, and kept it when the paused node went on.
