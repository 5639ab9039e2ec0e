# A deadline passes if its answer never comes

## Who found it

A trial of 3.1 on etcd's Raft.

## How it showed

"A leader is elected within a second of the heal" failed on a late election, and passed on none.

## Cause

Over nothing a `min` is 0, which is earlier than any deadline.

## Fix

A `min` over the past is `invalid` without `default=` ([why so](../default-and-timed.md)).

## Test

`DefaultAndTimedTest.anElectionThatNeverComesIsLate`.

## Cost

A break: each such `min` must be edited. `default=0` is the old meaning.
