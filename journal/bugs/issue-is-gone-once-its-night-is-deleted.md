# An issue is listed as gone once its night's batch is deleted

## Who found it

An independent test of the clients and the gate, on a real node.

## How it showed

A night of main had a bug, and a later pull request lacked it. Once the night's batch was deleted, `issues` called it `gone`. The gate stayed right.

## Cause

`IssueLister` knows what a line has only from its stored batches, and not from its nights.

## Fix

The list also reads what each line's recorded nights still have (`ReadUnended`), even if no stored batch names that line.

## Test

`RegressionsTest.evenIfTheBatchOfItsNightIsDeleted`, which failed before. The case above is now `ongoing` on a real node.

## Cost

One more read for each list, of at most 100,000 entries, and only once no node of 3.0 is left. A line that was abandoned with an issue keeps it `ongoing` while any listed batch has it.
