# `submit FOLDER` checked one run's hosts one by one

## Who found it

An independent test of what the release had admitted.

## How it showed

Hosts called `sim-1` and `sim-2`, or 20 hosts with `--runs 20`, passed though all held the lease.

## Cause

`FolderOfRuns` guessed runs from names and counts. That guess had been mended twice before.

## Fix

The guess is gone, with `RunSeries`. A folder holds runs if the user says so with `'FOLDER/*'`, or if it has more logs than one run can.

## Test

`FolderOfRunsTest.namesAndNumbersNeverSayThatTheyAreRuns`, in place of two tests of the guess.

## Cost

`submit night` is refused for a small night, with the command to use.
