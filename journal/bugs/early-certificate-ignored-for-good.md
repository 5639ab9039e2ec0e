# A certificate that came early was ignored for good

## How it showed

A renewed certificate was written a few seconds before it was valid. The node refused it once, and ran on into the expiry of the old one.

## Cause

`CertificateFiles` remembered the texts before it had accepted them.

## Fix

It remembers only those in use, so others are tried again at each look. The reason is logged when it changes.

## Test

`CredentialsTest.aCertificateThatComesEarlyIsUsedOnceItIsValid`.

## Cost

Files that are wrong are parsed once a second. That was not timed.

## Review

A real node was given half a file, an expired certificate and no file, and kept the one that it had. An early one, whose authority came 2 s after it, was in use once it was valid.
