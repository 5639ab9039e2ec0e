# The Raft suite passed a follower that applied a stale entry

## Who found it

An independent test of clients and connectors.

## How it showed

A follower took the commit index from a heartbeat and applied its own entry 1. The leader had applied other entries 1 and 2 in one event.
`raft.toml` passed if the follower's commit index was beyond its log, or if it compacted at once. The cookbook passed even without those.

## Cause

States were compared only at equal `applied`, which a batch skips. Entries were compared only beyond the commit index, or exactly at it.

## Fix

State machine safety compares every applied entry with what any replica committed or applied there. An entry that is dropped in the event that
applies its index counts as applied, unless another replica could have sent a snapshot of that index. One that has only installed it does not count.

## Test

`SimulatedSuitesTest.raft`, with the three `TRUSTS_HEARTBEAT` bugs, and the fixture `raft-stale-snapshot-spreads`.

## Cost

A follower that overwrites, applies and compacts an entry in one event can raise a false alarm, since its log reads like that of one that applied
the stale entry. It must log the overwrite in an event of its own.

On a healthy run of 271,000 events with compaction, confirming state machine safety takes 217 million steps, up from 14 million.
