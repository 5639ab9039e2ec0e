# After a stop of all nodes, a keeper on a mirror of the bucket can take over

## Who found it

An independent test of the bucket's fixes.

## How it showed

One of three keepers started with the endpoint of a mirror that had caught up, and won the election. It acknowledged runs that only the mirror got, and the other two were refused.

## Cause

Only a node that has been admitted answers [a challenge](mirrored-bucket-passes-for-the-store.md), and after a cold start there is none. So the first leader admits itself.

## Fix

Open. None was tried, for lack of time. To try: without an admitted node, a leader must have its object found by most keepers.

## Test

`open-bugs/mirror-keeper-leads-after-a-cold-start`, which is expected to fail.

## Cost

None.
