# A rebuild cancels a check that was asked for again after a restore

Status: open

## How it showed

A check is cancelled, and a restore loses that, so it runs on. Somebody asks for it again. If it is still unfinished at the rebuild, that makes the cancellation again.
Its open verdicts are `cancelled`, so nothing passes and no verdict is lost, and asking once more resumes it.

## Cause

Asking for a check that is running changes no record, so nothing says that the request is later than the cancellation.

## Fix

None yet. Each such request would have to write the record under its worker, or the lost cancellations be made before a node serves the restored catalog.

## Test

`JobSubmitterTest.aCheckThatIsAskedAgainAfterARestoreOutlivesItsLostCancellation` is expected to fail.

## Cost

None.
