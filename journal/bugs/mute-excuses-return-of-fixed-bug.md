# A mute also covered a bug that had been fixed

## Who found it

An independent test of the gate.

## How it showed

An issue was muted at 2 runs of 40. Its other bug, fixed ten nights before, returned, and 40 of 40 passed.

## Cause

Each fingerprint's rate came from the last batches that had it, however long ago.

## Fix

Rates are as of the issue's last night, pooled backwards only over nights that are alike. A fingerprint that they lack is left out, also when an issue is muted again.

## Test

`RegressionsTest.aMuteLeavesOutWhatWasFixed`, which fails on 3.0.

## Cost

A very rare fingerprint that those nights lack is not muted either. Its line's nights still excuse it.
