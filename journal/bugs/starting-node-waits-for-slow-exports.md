# A restarted node was not ready within two minutes

Status: open on an overloaded cluster; it is rarer. It costs only time.

## How it showed

One of the authors found it, in the audit with every deck (seed 5101, nine nodes, at a load over 100). A node with a sound disk took 111 s from joining to ready, and had logged after 108 s that no copies of the shared records could be renewed. A tester of every promise met the same limit with seed 45008, which was not traced.

## Cause

By reading and by those times. A starting node has two nodes export the shared records, which read each suite and each of 135 batches in turn. That outlasted each peer's time limits, so it tried all in vain.

## Fix

Sixteen are read at once (`CatalogArchive.sharedRecords`). The audit with seed 5102, which had broken the same limit, then still showed 22 s for this step, so the bindings' batches are now read in bulk too. A node logs the time.
After both changes that seed passed the fault at which it had failed, and broke the limit at a later one: with 4,000 runs, and ten nodes on six busy cores, a node was ready after 134 s, of which this step took 40.
`OpenBugsTest.aStartingNodeDoesNotWaitForEachSlowPeerInTurn` is expected to fail.
In three such audits long searches also missed their 180 s. Why was not established, and no test shows that.
 A far larger or slower catalog can still cost that wait, of up to 72 s and the node's own export.

## Test

`ReplacedDisksTest.aNodeThatStartsDoesNotWaitForAReadOfEachBatchAndSuiteInTurn`, which times the export. It failed without the fix.

## Cost

An export loads the catalog more, for less time.

## Review

A tester who had not written it read it, and restarted one of three real nodes with an empty store, beside 250 suites and 250 batches. It was ready in 11 s. The first case, with its load, was not rerun.
