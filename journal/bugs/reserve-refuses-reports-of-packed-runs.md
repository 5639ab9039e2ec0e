# Reports of packed runs could not use a disk's reserve

## Who found it

An independent test of 3.0 on real processes.

## How it showed

With two of three disks at their reserve, 145 of 200 runs had no verdict after 60 s.

## Cause

A file passed for a new run unless its folder was there, and a packed run has none.

## Fix

The request says whether the file is a report or a checkpoint.

## Test

`PackedRunsTest.theirReportsMayUseTheReserve`.

## Cost

None known.
