# fifo-question-is-incomplete

## How it showed

The question whether a queue keeps its order ended `incomplete` on a healthy history of 12,000 operations.

## Cause

The condition that rules out nearly all tuples reads the last of four names, so all pairs of items were listed.

## Fix

In the engine and in the checker, a zone of the third name also has bounds on the rows that it leads to. [More](../join-cliffs.md).

## Test

`CostlySpellingsTest.noItemOvertakesAnother`.

## Cost

For a large bucket that is met often, one more look-up for each row and summary. The engine hashes the next table a second time.
