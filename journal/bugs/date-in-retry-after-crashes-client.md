# A date in `Retry-After` crashed the Java client

## Who found it

An independent test saw it once.

## How it showed

A 503 with a date there ended the call with a `NumberFormatException`.

## Cause

The header was read as a number.

## Fix

Anything but a number means one second, as in the Python client. The patience bounds a pause.

## Test

`RetryingSenderTest.aDateInRetryAfterIsAPauseLikeAnyOther`.

## Cost

None.
