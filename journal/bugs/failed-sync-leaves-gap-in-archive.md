# The archive counted a block whose sync had failed

## Who found it

An independent test of 3.0 on real processes.

## How it showed

After a failed sync and a restart, five runs were acknowledged. A remount lost them all.

## Cause

After a failed sync Linux marks the pages clean. The scan synced the file again, which wrote nothing, and read the block from the cache.

## Fix

A scan writes every sound record that this process has not synced over with its own bytes, and syncs then.

## Test

`test_archive_after_a_failed_sync_a_restart_and_a_power_cut` in `disk-faults/`.

## Cost

A holder writes its log once at each start. A segment that it cannot write counts as damaged.
