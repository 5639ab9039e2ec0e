# The doubt about a night with an expired failure can be lost

Status: open. WRONG: a false pass, of a night that is older than `--retention`.

## How it showed

A tester of [that fix](expired-failure-leaves-a-passing-night.md#review) found it, on real nodes. The night passed again after an upload of any of its runs, and if the catalog was lost within a minute of the expiry. So it does if a node of an older version has expired the run.

## Cause

An upload marks the batch as one whose name is still in use. The entry has no note of its own, and waits for the next copy of the shared records.

## Fix

None was tried beyond the first fix. To keep the doubt after an upload would fail every batch whose name is used for longer than the retention.

## Test

`ExpiredFailuresTest.alsoAnUploadOfARunThatPasses`, which is expected to fail. The other two ways have none.

## Cost

None.
