# A split catalog that healed could show a batch without its runs

## How it showed

By reading [split-catalog-outlives-upgrade](split-catalog-outlives-upgrade.md), and then in the simulated cluster. Two upgrades of a split cluster of real nodes did not show it.

When one of the two trees gave way, the runs that only it had were gone from the catalog. If every holder of such a run had begun its session on that tree, the run's batch was shown without it, and could pass.

## Cause

A node [held its manifests against the catalog](restored-catalog-passes-without-its-runs.md) only in a new session. Both trees have the same sessions, so those go on.

## Fix

A server stops to give up its tree, so its clients connect again. After every new connection a node compares its disk again (`CatalogComparison`), and with a bucket the coordinators sweep.
That also covers a session that outlasts the replacement of most servers. The node goes on serving meanwhile, or every election would stop the cluster: embedded servers now [end the sessions instead](replaced-tree-is-believed-for-a-moment.md).

## Test

`ReplacedTreeTest`, on disks and on a bucket.

## Cost

After each election, every node reads its manifests and notes in the background, or the bucket is listed. Not measured.

## Review

Run once with real nodes, as a replacement of the servers and not as a split. All three went back to a state without a batch's failing run, while its only holder stayed up and connected again in its session.
Asked about every 50 ms, all four nodes gave 503 from their first answer on, and the rebuild brought the run back. Nothing was found. `ReplacedTreeTest` fails if a new connection is ignored. No bucket was tried.
