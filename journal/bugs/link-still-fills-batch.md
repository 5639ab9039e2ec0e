# A link still filled a short batch, in two ways

## Who found it

An independent test of the fixes.

## How it showed

The Python client sent a folder, and then a link to it after a file had been added. And `submit` sent `disk`, another run `disk-copy`, and a link to `disk`. Both batches lacked a run, and passed.

## Cause

Logs were compared only for uploads with `qualify`, which the Python client does not send. And only the last member from each place was remembered.

## Fix

The node compares the logs of any upload that tells its origin, and one that may not be renamed leaves `RUN+twice`. Every member is indexed by its place, and the last four from a place are compared.

## Test

`anUploadThatMayNotBeRenamedIsComparedByItsLogsToo` and `aLinkIsKnownThoughAnotherRunHasComeFromALikeNamedPath` in `RunIdentityTest`. Without the fix the first finds no `+twice`, and the second's short batch passes.

## Cost

Where a batch's runs all come from one folder, each upload is compared with up to four stored runs. That was not measured. Without a bound the work would grow with the square of the batch's size. So one case stays open: a run counts twice if four others have come from its place before its second name does.
