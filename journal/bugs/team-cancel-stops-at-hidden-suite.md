# A team's `cancel --batch` stops at a shared suite

## Who found it

An independent test of the fixes.

## How it showed

The batch had also been asked an older suite outside the team's prefixes. The command got 403 and exited 2, and the team's own search ran on. The reproduction fails on 3.0 too.

## Cause

The command went through the batch's suites in order, and ended at the 403 for `(hidden)`.

## Fix

It says that it leaves such a suite alone, and goes on. So does `cancel RUN`.

## Test

`CancelCommandTest`.

## Cost

None.
