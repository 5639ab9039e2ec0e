# A missing report waited for ever for replicas under old names

## Who found it

An independent review of the fixes of stored files.

## How it showed

After a restore under new ids the logs were back, and the report stayed 503.

## Cause

Only replicas that denied a report or were drained counted towards computing it again.

## Fix

So do those that have been away for a minute.

## Test

`RenamedDisksTest.aReportThatNoRenamedDiskHasIsComputedAgain`.

## Cost

A report whose replicas are all away for a minute is computed again, if its logs are in reach.
