# `--force` went on from shorter rows than the refusal had named

## Who found it

An independent test of restores.

## How it showed

With the archive lost, the refusal named the rows of one keeper, up to block 60. `--force` then used another's, up to block 12, and 30 runs were gone.

## Cause

A rebuild looked only at the rows of the keeper that led at that moment, and a leader that can't start soon gives way.

## Fix

The leader asks every member how far its rows go, and fetches the furthest. Those also come before a backup that has less.

## Test

`RebuildTest.forceGoesOnFromTheFurthestRowsWhoeverLeads`.

## Cost

The rows pass through a file. A keeper of 3.0 is not asked.
