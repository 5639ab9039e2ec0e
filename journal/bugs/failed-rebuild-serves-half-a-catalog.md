# failed-rebuild-serves-half-a-catalog

## How it showed

One run could not be read. The rebuild exited with 4 and opened the cluster, which showed the night without its failed run.

## Cause

`CatalogRebuilder` took the step `FINISH` whatever had failed.

## Fix

The report counts `failures`, as opposed to clashes. After one, no later step is taken: no backup, no logs without manifests, no opening. Shared records are read before that decision. `--force` goes on all the same.

## Test

`IncompleteRebuildTest`, for a bucket and for disks.

## Cost

The cluster stays closed until a rebuild succeeds or is forced. New: `failures`, `--force` and `?force=true`. A node that is down during the rebuild is not missed, and one that holds no run still serves.

## Review

Tried in simulation: logs that no disk can read ([rebuild-skips-unreadable-logs](rebuild-skips-unreadable-logs.md), fixed), and a blank node and holders that are down ([absent-nodes-runs-are-not-missed](absent-nodes-runs-are-not-missed.md), open).
