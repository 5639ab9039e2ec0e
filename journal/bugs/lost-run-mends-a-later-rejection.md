# A run that a rebuild brought back hid a later rejection

## How it showed

On a real node, beside one without faults. A restore lost a run of a batch. A broken tar was then uploaded under that name into the batch, and got 422.
After the rebuild the batch listed no rejection, and so could pass. The other node answered 409, and listed it.

## Cause

A rejection counts as mended while its batch has a run of that name. The name seemed free, so the rejection went by it.

## Fix

`BatchRefusals.rejected` answers 503 while the catalog lacks anything of the run with that name.

## Test

`RecoveryTest.runsThatARestoredCatalogLacksAreSetAsideAndThenAdopted`.

## Cost

That 503, and one read of `/missing` for each rejection; not measured. Without a batch the answer is still 422, which is true of those logs, and stores nothing.

## Review

Only read. Each rejection that goes by a run's name passes the new check, and what a rebuild has given up does not trip it. Nothing was found.
