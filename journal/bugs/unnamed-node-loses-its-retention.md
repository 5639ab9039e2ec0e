# Five nodes deleted the runs of a sixth that was only restarting

## Who found it

An independent test of the operator's tools.

## How it showed

Six nodes with `--retention 30d` were killed. Five came back with `10s`, and the sixth seconds later, unchanged. Its runs were gone (P58, P118).

## Cause

A promise names five nodes. [The earlier fix](minority-shortens-retention.md) guessed at the others from who was down, and missed one whose session lingered, or that was outvoted within its minute. `--copies` had no such guard at all.

## Fix

Each node's flags have a row of their own (`NodePromises`). A promise that has had five nodes ends only if no member, and no node that left within a minute, stands by it or has yet to say.

## Test

`ClusterTermsTest.fiveNodesLowerNothingForASixthThatIsOnlyRestarting`, which failed before.

## Cost

One command at each start of a node. With five nodes or more, a lower retention waits for the end of an upgrade.
