# rebuild-expires-fresh-runs

## How it showed

An old catalog came back and was rebuilt. Runs that a younger catalog had acknowledged seconds before expired at once.

## Cause

A manifest's reading of one catalog's clock was compared with another's, in the rebuild and in both clean-ups.

## Fix

No reading in a stored manifest decides a removal. A run that a rebuild adds starts its retention anew. `DisposalRule` is the one place that lets a manifest go:
on a tombstone, when the catalog has all that it has, or when this node has watched it wait for a retention time within one session; a pinned one waits for good.
A manifest names its catalog. If it has a later reading than the record, or another catalog's, the run is renewed before that manifest is replaced.

## Test

`RetentionAfterLossTest`, on disks and in a bucket.

## Cost

Runs live up to a retention time longer after a rebuild, and one that had expired but was not yet cleaned up comes back. Set-aside files of a node that often restarts
stay until a rebuild. Manifests have the new key `catalog`. A rebuild from a bucket writes each run's manifest anew. Not measured.

## Review

Tried in simulation: a pin that only other nodes know of, which lost the run ([lost-pin-on-other-replicas-expires](lost-pin-on-other-replicas-expires.md), fixed), and a renewal between two restores ([restore-forgets-unordered-changes](restore-forgets-unordered-changes.md), fixed).

The first reproduction was run again after the bucket got its count, and the runs were kept.
