# A batch that began after the backup passed without its failing runs

## Who found it

An independent test of restores.

## How it showed

A batch was declared after the backup, and got three failing runs. After the restore its three other runs were uploaded, and `digest --fail-on-new` exited 0.

## Cause

Doubt went by the ids of the batches that had survived. A batch that was wholly lost is made again, with a greater id. Lost pins, edits of suites and ends of mutes had no row to mark either.

## Fix

The doubt is the cluster's. It covers every batch whose name has not been accepted. `ClusterState.retention` is empty until `--accept ''`, so no run, batch or file that was set aside expires. A doubt that 3.0 raised keeps its extent.

## Test

`DoubtTest`. The audit's `loss_statements.py` expected a later batch to pass. It now expects 3, and a pass after `--accept ''`.

## Cost

After a forced rebuild no gate passes, and the disks only fill, until the operator accepts.
