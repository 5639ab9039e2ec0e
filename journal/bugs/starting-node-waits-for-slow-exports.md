# A restarted node was not ready within two minutes

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): nothing is merged, and a catalog that went back serves nothing. This file is about 2.1.
Its state then: open on an overloaded cluster; it is rarer. It costs only time.

## How it showed

One of the authors found it, in the audit with every deck (seed 5101, nine nodes, at a load over 100). A node with a sound disk took 111 s from joining to ready, and had logged after 108 s that no copies of the shared records could be renewed. A tester of every promise met the same limit with seed 45008, which was not traced.

## Cause

By reading and by those times. A starting node has two nodes export the shared records, which read each suite and each of 135 batches in turn. That outlasted each peer's time limits, so it tried all in vain.

## Fix

Sixteen are read at once (`CatalogArchive.sharedRecords`). The audit with seed 5102, which had broken the same limit, then still showed 22 s for this step, so the bindings' batches are now read in bulk too. A node logs the time.
After both changes that seed passed the fault at which it had failed, and broke the limit at a later one: with 4,000 runs, and ten nodes on six busy cores, a node was ready after 134 s, of which this step took 40.
`OpenBugsTest.aStartingNodeDoesNotWaitForEachSlowPeerInTurn` is expected to fail.
In such audits long searches also miss their 180 s: [turns-discard-the-checkers-work](turns-discard-the-checkers-work.md).
A far larger or slower catalog can still cost that wait, of up to 72 s and the node's own export.

## Test

`ReplacedDisksTest.aNodeThatStartsDoesNotWaitForAReadOfEachBatchAndSuiteInTurn`, which times the export. It failed without the fix.

## Cost

An export loads the catalog more, for less time.

## Review

A tester who had not written it read it, and restarted one of three real nodes with an empty store, beside 250 suites and 250 batches. It was ready in 11 s. The first case, with its load, was not rerun.

## Again, in run 87

With 4,400 runs and all 7 cores busy, a node with an empty disk was ready 126 s after it had joined. By its log: 21 s before it began to catch up, 23 s for the shared records,
4 s for manifests, 24 s to wait for notes and to list its runs, and 54 s to fetch 890 of them. Each of the last five starts had spent 19 to 23 s on the shared records.

**A start is slower than in 2.0.** With 2.0's nodes, on the same cores and seed and once, the empty disk took 41 s, and the four starts before it 9 to 14 s, where these took 48 to 91 s.
Since then fixes have added steps to a start: holding the disk against the catalog, and renewing the shared records, the manifests and the notes. Each guards against a loss or a false pass, so they stay.

**One more cause, which is fixed.** Each peer was first given 2 s for its export. On a busy cluster none makes that, so six were asked and given up in turn, for 12 s, and each went on with
its export. Only then was one given 10 s. A starting node now gives the 10 s first and the 2 s second (`ManifestReplicator.renewSharedAtStart`). The copies that it waits for, and its longest wait, are the same.
Edits and drains ask as before. `ReplacedDisksTest.aStartingNodeDoesNotHavePeerAfterPeerBeginAnExportThatItGivesUp` counted eight exports without the fix, and allows two.
The cost: a peer that is a member but silent holds a start up for 10 s, where it was 2. Nobody else has tried to break it, and the audit had not ended again when this was written.

**What stays.** The other steps grow with the runs, and with the load: the first three restarts of that audit took 5 to 11 s.
Peers that are out of reach are still waited for in turn. The open test could pass only if a node gave the copies up sooner, and a ready node tells the operator that the next machine may go. That was not built.
The node also helped with four searches as it caught up. That is one thread, on cores that the other nodes kept busy anyway, and it was left as it is.

## Review of the longer patience

A tester who had not written it restarted one of five idle real nodes five times, just after pausing another. It was ready in 7 to 8 s, and in 3 to 5 s with none paused. The shared records took at most 4.6 s.
Not run: a peer that stays a member but is silent, several paused peers, and the audit's load.
