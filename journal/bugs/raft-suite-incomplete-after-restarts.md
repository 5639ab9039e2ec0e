# Leader completeness was undecided after restarts

## Who found it

An independent test of clients and connectors.

## How it showed

Three replicas committed 30,000 entries, and restarted with `commit` and `applied` at 0 every 200. `raft_leader_completeness` ended `incomplete` after 70 s.

## Cause

The join was cheap only because it skipped what a leader had committed itself. A leader with commit index 0 was paired with every earlier commit.

## Fix

Entries are joined on their index. For a missing entry, a leader is compared only with the highest index committed before its term, unless its log has a gap.

## Test

The run that showed it, rerun. `SimulatedSuitesTest.raft` checks that the answers are the same.

## Cost

Without restarts, confirming it on a run of that size takes about 190 million steps, up from 40 to 60 million.
