# A few slow readers kept everybody from runs, batches and reports

## How it showed

By reading, and then in the tests below. Eight clients that took no answer stopped `GET /v1/runs/{run}` for all, and sixteen every listing and summary. Readers could also take
all 4,096 calls, so that uploads got 503, or all 2,048 waits, so that a call with `wait` got 503 even for a finished report.

## Cause

A place for making an answer was kept while it was sent. The calls were one pool, and a call took its place to wait before it looked whether it had to.

## Fix

The place is free once the answer is in memory and counted. Backups, which are made while they are sent, have four places of their own. Readers may have 3,072 calls.
A call that finds no place to wait is refused only if its check is open.

## Test

`SlowCallersTest` and `CrowdedWaitsTest`.

## Cost

Without tokens, every GET counts as a reader's. Holders of the read token can still cause 503 for each other, and for backups.

## Review

On a real node with no tokens, 100 clients at a time took no answer to calls for logs, a long query, a listing and backups. Others' reads and uploads were served meanwhile; only backups got 503, beside stalled backups.
Nothing was found. The limits of 3,072 calls and 2,048 waits were not reached.
