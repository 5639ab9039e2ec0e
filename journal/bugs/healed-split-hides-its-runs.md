# A split catalog that heals can show a batch without its runs

Status: open. WRONG. It needs a catalog that an earlier version had already split. No fix has been tried.

## How it showed

By reading [split-catalog-outlives-upgrade](split-catalog-outlives-upgrade.md), and then in the simulated cluster. Two upgrades of a split cluster of real nodes did not show it.

When one of the two trees gives way, the runs that only it had are gone from the catalog. If every holder of such a run has begun its session on that tree, the run's batch is shown without it, and may pass.
The other tree had shown it so since the split. Nothing is lost: the run is set aside, `set_aside` counts it, and `cutcheck cluster rebuild` gives it back.

## Cause

A node [holds its manifests against the catalog](restored-catalog-passes-without-its-runs.md) only in a new session. Both trees have the same sessions, so those go on.

## Fix

None yet. A server whose tree has been replaced should have every node do that again. To note a run when it is set aside would only shorten the time.

## Test

`ReplacedTreeTest`, which is expected to fail.

## Cost

None yet.
