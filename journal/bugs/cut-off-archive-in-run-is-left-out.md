# A host's archive that was cut off was left out of its run

## Who found it

An independent test of the fixes.

## How it showed

Nine tenths of `host-c.tar.bz2` gave no byte, and two leases passed.

## Cause

The first fix of [log-named-json-is-left-out](log-named-json-is-left-out.md) passed over a file that was damaged before it showed what it is.

## Fix

Such a file rejects the run.

## Test

`StrayLogsTest`, with `cut.zst`.

## Cost

None.
