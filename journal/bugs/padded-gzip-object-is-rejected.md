# A sound, padded gzip object was rejected

## Who found it

An independent test of the fixes.

## How it showed

A tar that was padded as bsdtar pads it was `malformed`.

## Cause

The first fix of [gzip-encoded-log-is-stored-short](gzip-encoded-log-is-stored-short.md) took any trailing byte for damage.

## Fix

Zeros are allowed, but not after a log.

## Test

`ServiceQuirksTest.anEncodedTarMayBePaddedWithZerosAndALogMayNot`.

## Cost

None.
