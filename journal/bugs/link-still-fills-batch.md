# A link still filled a short batch, in two ways

## Who found it

An independent test of the fixes.

## How it showed

The Python client sent a folder, and then a link to it after a file had been added. And `submit` sent `disk`, another run `disk-copy`, and a link to `disk`. Both batches lacked a run, and passed.

## Cause

Logs were compared only for uploads with `qualify`, which the Python client does not send. And only the last member from each place was remembered. A first fix compared an upload with the last four stored runs from its place, which missed a fifth, and an expired one in another tar. It also took logs that were too large for the receiving node for the same.

## Fix

The node that validates an upload to a batch computes the digest of its logs, and the member keeps it. One index, by place and digest, finds the same run among any number, expired or not. The receiving node asks it in order to rename the upload. If that node can't read the logs, or the upload may not be renamed, the catalog asks it and leaves `RUN+twice`. No stored run is read.

The digest alone would not do, since two seeds may give the same logs.

## Test

`anUploadThatMayNotBeRenamedIsComparedByItsLogsToo` and `aLinkIsKnownThoughAnotherRunHasComeFromALikeNamedPath` in `RunIdentityTest`. Without the fix the first finds no `+twice`, and the second's short batch passes. `LackingRunsTest.aLinkIsKnownHoweverManyRunsHaveComeFromItsPlace`.

## Cost

Each upload to a batch reads its logs once more, for SHA-256. An earlier measurement put a digest at a tenth of a whole check; this change was not timed. Members that 3.0 stored have no digest and no place.
