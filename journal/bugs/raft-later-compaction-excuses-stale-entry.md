# A later compaction excused a stale entry in the Raft suite

## Who found it

An independent test of the suites' fixes.

## How it showed

A follower applied its own stale entry and compacted it. After its reply, the leader compacted up to that index. The suite passed.

## Cause

The snapshot that the follower might have installed was sought in the whole run.

## Fix

A snapshot that is made after the follower's event does not count, in the suite and in the cookbook's recipe.

## Test

`SharedSuitesTest.aLaterSnapshotDoesNotExcuseAStaleEntry`, for the suite. The recipe has no test of this case.

## Cost

A replica that sends a snapshot of an index at which it never stopped must log that compaction before it hears the reply. One that is concurrent with the event still excuses it.
