# A flipped bit in the client's temporary tar was stored

## Who found it

A review of the source of 3.0. An independent test then showed it.

## How it showed

A failing run passed `--strict`.

## Cause

`PackedRun` had no checksum from when it was written.

## Fix

It has one. The body of the call breaks off before its end unless it matches.

## Test

`PackedRunTest.aTarThatTheDiskHasChangedIsNotSentWhole`.

## Cost

One more reading of the tar.
