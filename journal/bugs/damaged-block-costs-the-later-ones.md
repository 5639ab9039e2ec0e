# With one copy, a damaged block costs all later ones too

## Who found it

A [comparison of the promises](../promises-compared.md#admitted-and-not-tried-before) with real nodes.

## How it showed

A cluster of one was killed, and a bit flipped in one block of its archive. Only `cluster rebuild --force` brought it back, without ten later suites whose blocks were sound. The rebuild names the gap, and puts every batch in doubt.

## Cause

After a crash the rows are replayed from the archive. A block has the rows that changed, which may rest on those of the lost block, so a rebuild ends at the gap.

## Fix

It is beyond [the fault model](../../docs/promises.md#the-fault-model). None was tried: skipping a block could leave rows that contradict each other, and a second copy on the same disk changes what is stored.

## Test

`FaultModelTest.aDamagedBlockOfTheOnlyCopyNeedsForceAndPutsEveryBatchInDoubt` shows that it is loud.

## Cost

None.
