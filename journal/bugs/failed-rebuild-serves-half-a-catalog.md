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

The cluster stays closed until a rebuild succeeds or is forced. New: `failures`, `--force` and `?force=true`.

## Review

Tried in simulation: logs that no disk can read ([rebuild-skips-unreadable-logs](rebuild-skips-unreadable-logs.md), fixed), and a blank node and holders that are down ([absent-nodes-runs-are-not-missed](absent-nodes-runs-are-not-missed.md), fixed).

A rebuild whose catalog was replaced in its middle also went on to its end. It now fails when its node has a new session (`aRebuildFailsIfTheCatalogIsReplacedInItsMiddle`).
