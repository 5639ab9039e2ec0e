# unready-coordinator-stops-bucket-clean-up

Found by an independent test of the operator's tools.

## How it showed

While a member whose id sorted first was not ready, deleted runs stayed in the bucket.

## Cause

The coordinators were the first two workers, ready or not. The sweep, the end of an upgrade, the survey of leaving nodes and taking forgotten runs back used the same rule.

## Fix

`CoordinatorWatch`: each node asks the workers before it whether they are ready and reach their store, until two say so. `Peers.coordinators` passes over the rest, for all its users. Nobody passes itself over, so doubt only has a task done twice.
`ForgottenRuns` now notices that its node has become a coordinator. The copies of the old tree are made before any node is ready, and go by id as before.

## Test

`BucketFaultsTest.membersThatNeverBecomeReadyDoNotHoldUpCleanUp`, seen to fail when nobody is passed over.

## Cost

Up to two small calls a node every 5 s, and fewer in a large cluster. A node of 3.0 can't be asked, so during an upgrade its tasks are done twice.
