# drain-releases-set-aside-runs

## How it showed

After a restore, a drain released nodes that had the only copies of later runs.

## Cause

It counted only what the catalog's records name.

## Fix

When a drain begins, and before it says `may_go`, each draining member compares its manifests, in use or set aside, with the catalog. If one knows more, the answer is 409 and names the rebuild.

## Test

`IncompleteRebuildTest.aDrainDoesNotReleaseRunsThatARestoreHasLostBeforeOrAfterTheyAreSetAside`.

## Cost

A new call, `/peer/unrecorded`, which reads the node's manifests; not measured. While a member does not answer, `may_go` is false. A node of an older version is not asked.

## Review

Nodes that are down were tried in simulation, and were released: [absent-nodes-runs-are-not-missed](absent-nodes-runs-are-not-missed.md), fixed.

The first reproduction can't set its case up any more: it waits for a 404 for a lost run, which was [a wrong answer](restored-catalog-passes-without-its-runs.md) and is now 503.
`scripts/test-drain-after-restore` is the same script, but that line also takes a 503 that names the rebuild. A second reviewer has read the line and found it as strict.
A third has compared the two scripts and their libraries, which differ otherwise only in their range of ports, and has run it at 54240ace: it exits with 1 there, for a lost run.
