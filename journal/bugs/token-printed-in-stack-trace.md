# A token was printed in a stack trace

## How it showed

`CUTCHECK_TOKEN` ended in a newline, as the generated files do. Java's HTTP client refused the header and quoted it.

## Cause

The variable was not stripped, and no text was checked before it became a header.

## Fix

The command line and the Python client strip the token, and refuse one that is not a line of printable ASCII without quoting it. A node does the same with
its peer token, the only one that it sends.

## Test

`TokenSecrecyTest`, `CredentialsTest.aPeerTokenThatNoHeaderCanHoldIsRefusedWithoutBeingQuoted`, and `test_no_error_quotes_a_token` in Python.

## Cost

A node whose `peer.token` has a second line or other than ASCII no longer starts.

## Review

`list` was given tokens with CRLF, two lines, a control character, a byte order mark, `Bearer` before them and of 17 KB, a key as its token file, and a token as `--cacert`. A node was sent six malformed requests
with a token, and was started with line breaks and other characters in its S3 secrets. No output, answer or log had a secret. A usage error does quote the arguments, so also a password in a URL.
