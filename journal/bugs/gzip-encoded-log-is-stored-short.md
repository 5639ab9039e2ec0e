# A damaged log with `Content-Encoding: gzip` was stored short

## Who found it

An independent test of 3.0 on real processes.

## How it showed

A run with two leases got 201 and `never_held`.

## Cause

The JDK's reader takes a damaged header of a later member for the end.

## Fix

Logs and such objects share the reader in `Gzip`. If decoding fails though the bytes came whole, the run is `malformed`.
The first fix also rejected the zeros with which bsdtar pads a tar, as a review found. Those are allowed, but not after a `.jsonl`.

## Test

`ServiceQuirksTest.damageInAnEncodedLogRejectsItsRun` and `anEncodedTarMayBePaddedWithZerosAndALogMayNot`.

## Cost

None known.
