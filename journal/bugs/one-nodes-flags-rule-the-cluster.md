# One node's flags ruled the cluster

## How it showed

A fourth node with a shorter `--retention` deleted the others' runs. A node with `--copies 1` stored once what the others passed on to it.

## Cause

Both were settings of one process, and acted for the whole cluster.

## Fix

`ClusterTerms` goes by the highest value that any node has promised. The znode `/terms` has each value with up to five of its nodes, so a promise binds while they are down. It ends when they
have all been started with less or, if some stay away, when more have withdrawn it than are away. Members are also asked directly, since a restored catalog may lack their promise. Until each has answered,
and while one is of an older version, nothing expires on the asking node.

Refusing a node that differs was the other way. It would have needed a new flag for a change on purpose, where a rolling restart does now.

## Test

`ClusterTermsTest`.

## Cost

A new znode and a new call between nodes. One more read of the catalog for each upload and each expiry, and three for each node every 15 s; not measured. One node can raise both values for all. A node of an older version still goes by its own flags, and only a node with fewer than three copies asks it for its `--copies`.

## Review

By reading only. No flag of one node reaches an expiry or a majority but through `ClusterTerms`, and a short tick can't speed up the cluster's clock.
What stays: an older version goes by its own flags, and its retention binds upgraded nodes only until a minute after it has left. A stray node with too many `--copies` stopped uploads: [mended](stray-copies-flag-stops-uploads.md).
