# raft-suite-passes-incomplete-leader

## Who found it

An independent test of the fixes to the shipped suites.

## How it showed

A later leader had another entry at a committed index, and the suite passed `--strict`. As a follower it had committed beyond its log, or had replaced an entry that was committed but not applied.

## Cause

Since the fix for compaction, entries that a replica has committed were compared only in the event that commits them. And any absent index up to `applied` counted as compacted, even behind one that was present.

## Fix

`raft_commits_agree` and the recipe `state_machine_safety` also compare an entry that appears or changes at a committed index. `raft_logs_are_whole` and the recipe `leader_completeness` fail a gap up to `applied`.

## Test

`COMMITS_BEYOND_LOG` and `OVERWRITES_UNAPPLIED` in `SimulatedSuitesTest.raft`, a fixture for each, and a disguised bug in `CookbookTest`.

## Cost

An event that installs a snapshot beyond the log must remove the old entries. A replica that applies beyond an empty log looks like one with a snapshot, so only its state hash can show that.
