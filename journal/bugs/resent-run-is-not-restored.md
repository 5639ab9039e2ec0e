# A run that was deleted and sent again during a backup was not restored

## Who found it

An independent test of restores.

## How it showed

The backup named the first file, and the copy of `store` had only the second, with the same bytes. The run's logs got 503.

## Cause

Repair looks for a file by its name, and each upload has a new one.

## Fix

The second file is [uploaded again](store-and-backup-lose-later-runs.md), which mends the run as a client's repeat does.

## Test

`upgrade/test_rehearsals.py`.

## Cost

None beyond that fix's.
