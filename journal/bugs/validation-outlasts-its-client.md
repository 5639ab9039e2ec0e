# An upload was validated to its end after its client had gone

## How it showed

A client sent 4 MB that unpack to 4 GB, and left. The node kept a core on it for seconds: see [small-tar-blocks-uploads-for-hours](small-tar-blocks-uploads-for-hours.md).

## Cause

`UploadValidator` was not told of the connection, nor was a peer to which the upload was passed.

## Fix

Each wait of an upload for room, a core or a peer, and its validating, comparing and compressing, pass through `WaitingClient`, which looks at the connection five times a second.
A node that has passed the upload on hangs up, and the peer notices that in the same way.

## Test

`VanishingClientsTest`.

## Cost

A client, or a proxy, that gives up before validation ends no longer finds the run stored when it tries again. A peer of an older version still goes on.

## Review

On a real node, a client that closes only its sending half is answered when it reads, and gets 503 when it uploads, as [documented](../../docs/http.md). `VanishingClientsTest` passed on 15 other seeds.
The fix had broken [the Python client's slow uploads](python-client-drops-slow-upload.md), which is mended.
