# lasting-wrong-listings-hide-a-run

## How it showed

A review of [wrong listings](wrong-listing-is-believed.md) found it, in simulation. The catalog was lost, and the bucket left a run out of every listing while it was rebuilt. The rebuild reported no failure, and the run's batch was shown without it.
Such a store breaks what [promises.md](../../docs/promises.md#on-an-object-store) asks of it.

## Cause

After the catalog is lost, only the bucket knows of the run, and only listings found it there.

## Fix

Before a call is acknowledged, the key of its manifest is in an index that gets alone find (`ManifestIndex`). Each node writes its own part, so nobody races for a key or a number.
A rebuild gets each key. If the manifest is there and the catalog still lacks something of it, it is taken if a listing of its run shows it. If none does, the rebuild fails and names it.
So the index only says where to look: the key of a run that was deleted or has expired finds nothing, and a damaged index is skipped. `--force` finishes all the same.

A node weeds its old keys as it adds new ones, and mends its part within a minute if a late put has set it back. The sweep takes over the parts of nodes that are gone, and adds what older versions have stored, once after the upgrade.

Notes, suites and issues [came later](wrong-listings-still-hide-a-rejection.md). Nothing helps against a store whose gets deny the upload too, as a lagging copy's do: each answer is then that of a sound bucket without it.

## Test

`HiddenRunsTest`. Its first case was an expected failure before. Two cases of `WrongBucketTest` need a rebuild that misses a run, and now force theirs.

## Cost

`index/` in the bucket, which older versions leave alone. One more put of up to about 10 KB for each manifest, which an acknowledgement waits for and a node's callers share, and about two gets later.
Two gets a minute on each node, and in a rebuild one for each key. Nothing is measured.

## Review

On three real nodes and a small S3 server that failed or delayed a fifth of the index's requests, six clients uploaded and deleted runs while one node was killed and one paused. All nodes were then destroyed.
With wrong listings the rebuild failed, and with right ones it brought back all 401 runs and none of the 134 deleted ones. On Ceph, with no wrong listing, 300 uploads, 20 deletions and a rebuild went right.

Two ways were found in which wrong listings alone still let a rebuild succeed, each twice on a real node. Listings without `notes/` hid a batch's latest rejection. And a late put set back the head of a node that had just been killed, which nobody then mends,
so an acknowledged run was not in the index. One of those 401 was not either, probably for that reason.

The changed tests are as strict. The moved case now also demands the manifest's name and the run's return. The two of `WrongBucketTest` keep their assertions, and both fail if logs are not set aside.
