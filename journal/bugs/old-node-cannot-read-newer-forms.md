# A 1.0 node can't read logs and suites in 2.0's forms

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): no older node runs beside a new one. This file is about 2.1.
Its state then: open. PROMISE. Nothing acknowledged is lost, no verdict is wrong, and it ends with the upgrade.

## How it showed

In a cluster that is partly upgraded, a 1.0 node answers 422 to a client's logs with maps, and 500 for the reports and summaries of a suite with `highest` or `skew`.
A check of such a run or suite that is given to it stayed `running`.

## Cause

1.0 does not know those forms, and answers a client without asking any peer, so no later version can change those answers.
Upgraded nodes could refuse such logs and suites until the last node is upgraded, but would then refuse [what they can keep and check](upgrade-old-peer-rejects-sound-logs.md).

## Fix

Only for the check. 1.0 never starts a job whose suite it can't read. Idle nodes took all but the last job of its queue, since they take a last one only if its owner says that it is in line, and 1.0 does not say.
Now they go by the claim then, which shows whether the job was started. A job whose logs 1.0 can't read fails there, and 1.0 itself passes it to another replica.

## Test

`JobStealerTest.theLastJobThatANodeOfTheFirstVersionHasNotStartedIsTakenToo`. On three real nodes, one of them upgraded, two of six such checks were still running after 40 s without the fix, and with it all had ended after 15 s.
The rest is shown by
`open-bugs/old-node-cannot-read-newer-forms/reproduce`, expected to fail.

## Cost

An idle node may take a job that a 1.0 node would have begun after more than 4 s.

## Review

By reading. The 422 and the 500 come from 1.0's own code, and can't be mended.

The fix for checks was run on five real 1.0 nodes, one of them upgraded. Of eight checks of a peak, four were still running after 70 s without it. With it all had the right value after 32 s.
