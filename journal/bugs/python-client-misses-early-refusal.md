# The Python client never saw the 403 for a large upload

## Who found it

An independent test of the clients, on a real node.

## How it showed

With a read token, an upload of 105 MB was sent again until the timeout, which then blamed the servers.

## Cause

The node answers without reading the whole body, and closes. The client took the failed send for a failed server.

## Fix

After a send that the other side has broken off, the client reads the answer, if there is one.

## Test

`test_a_refusal_that_comes_before_the_body_is_read_is_the_answer`, which fails without the fix.

## Cost

None.
