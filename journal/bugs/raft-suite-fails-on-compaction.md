# raft-suite-fails-on-compaction

## Who found it

An independent test of the shipped suites, with a simulator of Raft.

## How it showed

Each correct run that dropped applied entries failed `raft_leader_append_only` and `raft_leader_completeness`, and the cookbook's recipes of those names.

## Cause

Both read an absent index as the hash 0, and took that for a changed or missing entry.

## Fix

An entry counts as compacted if it is in neither map and at or below the last applied index, so logs need no new variable. A leader may drop such entries from the start of its log.

A snapshot could then hide a wrong entry, so `raft_commits_agree` compares entries where they are committed. `raft_commits_are_logged` fails if the maps never have a committed index.

## Test

`SimulatedSuitesTest.raft`: three replicas with restarts, compaction, InstallSnapshot and ten planted bugs, against the paper's properties on logs that are never shortened. The old suite raises false alarms in it.

## Cost

Nine questions instead of seven. Comparing each commit with each later leader's whole log took the checker 351 million steps instead of 53 on 10,000 entries, so entries that the leader has committed itself are compared where it did so.
