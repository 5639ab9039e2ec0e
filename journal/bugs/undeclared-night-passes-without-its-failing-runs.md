# A night that had lost a tenth of its runs passed

## Who found it

An independent test of what the release had admitted.

## How it showed

18 runs passed on a line of 20.

## Cause

The bound was nine tenths, also on a line whose size never varies.

## Fix

`BatchSize` allows no fewer runs than the last whole nights, if they all had the same number.

## Test

`RegressionsTest.aLineOfOneSizeMissesASingleRun`, which fails on 3.0.

## Cost

A line whose size varies may be short on its second night. One that varies can still lose a tenth, unless it declares its size.
