# A team's `cancel --batch` stops at a shared suite

## Who found it

An independent test of the fixes.

## How it showed

The batch had also been asked an older suite outside the team's prefixes. The command got 403 and exited 2, and the team's own search ran on. The reproduction fails on 3.0 too.

## Cause

Inferred, not confirmed: the command goes through the batch's suites in order, and ends at `(hidden)`.

## Fix

Open. None has been tried. The command says to give `--suite`.

## Test

None in the repository yet.

## Cost

None.
