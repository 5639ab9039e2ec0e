# Long labels shared a fingerprint

## Who found it

An independent test of the gate.

## How it showed

A new bug passed as an open one, since their labels had 80 characters in common.

## Cause

Words, lists and whole keys were cut short with nothing in place of the rest.

## Fix

`CauseKeys` does all the cutting, and adds a hash. A key that was not cut stays as it is.

## Test

`CauseKeysTest`.

## Cost

A bug whose key was cut is new once.
