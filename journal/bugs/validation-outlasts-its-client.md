# An upload is validated to its end after its client has gone

Status: open

## How it showed

A client sent 4 MB that unpack to 4 GB, and left. The node kept a core on it for seconds. It takes the write token, and the time is bounded: see
[small-tar-blocks-uploads-for-hours](small-tar-blocks-uploads-for-hours.md).

## Cause

`UploadValidator` is not told of the connection, nor is a peer to which the upload was passed.

## Fix

Not attempted. Pass `HttpCall.clientHasGone` to the validator's `WorkerThread.call`, and cancel the call to a peer.

## Test

`open-bugs/validation-outlasts-its-client/reproduce`, which is expected to fail.
