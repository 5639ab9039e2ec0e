# waiting-reads-stall-scheduler

## How it showed

Beside 3,800 waiting reads with proofs, a node acknowledged no upload, also after their clients had gone.

## Cause

Each decision of the scheduler looked at all permits for each that waited, and every waiter asked for a decision of its own. Reads could also fill the line beyond the length at which uploads are refused.

## Fix

A decision looks only at the admitted permits for each that waits. Whether one is due is tested again under the lock. Reads may fill the line to 256 a core
and 512 in all, and they are counted and put in line in one step. Only waiting uploads count towards refusing an upload.

## Test

`OnDemandWorkTest.aFullLineOfReadsKeepsNoUploadOut`. No test of ours measures how long a decision takes.

## Cost

On more than two cores, reads get 503 sooner: from 512 waiting.

## Review

The first fix let only 64 reads a core wait, which failed the audit's `unwanted_work_ends`. The limit is 256 a core again, and waiting reads no longer count against uploads.
The audit is unchanged, and passes. So does the reproduction.
