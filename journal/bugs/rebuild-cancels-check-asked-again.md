# A rebuild cancelled a check that was asked for again after a restore

## How it showed

A check was cancelled, and a restore lost that, so it ran on. Somebody asked for it again. If it was still unfinished at the rebuild, that made the cancellation again.

## Cause

Asking for a check that is running changes no record, so nothing says that the request is later than the cancellation.

## Fix

The lost cancellation is [noted before a node serves](restored-catalog-is-read-until-rebuilt.md). Until the rebuild, asking for that check or cancelling it gets 503, also through its batch or a repeated upload.

## Test

`JobSubmitterTest.aCheckThatIsAskedAgainAfterARestoreOutlivesItsLostCancellation`, and `LostCallsTest`.

## Cost

Those 503s, and a read of `/missing` for each such call (not measured).

## Review

On a real node, a long search was cancelled and the catalog restored. Eight calls that ask for it or cancel it got 503: by the run, the version's name, the batch, and uploads into the same batch, another or none.
After the rebuild it was cancelled. Asked again, it ran on through a second rebuild. Nothing was found. `JobSubmitterTest`'s case fails without the check.
