# get blamed the run for a download that was cut

## Who found it

An independent test behind nginx.

## How it showed

A node died during `get`, which called the sound run `malformed` and tried no other node.

## Cause

Converted logs came back as JSON with no stated length, and a gateway that speaks HTTP/1.0 passed the stump on as whole.

## Fix

`get` downloads the stored tar, which has a length, and turns it back into JSON itself.

## Test

`BatchUploaderTest.aDownloadAsksForTheFormThatHasAStatedLength`.

## Cost

None: less is sent. `curl` without `stored=true` can still get a stump through such a gateway.
