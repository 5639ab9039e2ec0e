# A call on a batch skipped the runs that a rebuild gave back meanwhile

Status: fixed

## How it showed

A tester of every promise found it in a racing load. A client that repeated its call during a rebuild got `202 {"runs": 0}` for a batch of one run, which was never checked. A deletion got 200 and left that run.

## Cause

A call on a batch is meant for the runs that had joined when it arrived, and is refused while the batch lacks one. But that was tested later than the arrival. A run that the rebuild gave back in between made the batch whole, and passed for one that had joined too late.

## Fix

A membership that a rebuild makes has data in its znode, and no other has. Once a request for checks, a cancellation or a deletion has found the batch whole, it gets 503 if such a membership is younger than the call (`BatchTable.requireNoneBackSince`).
Runs that clients have added since are still left alone.

## Test

`WholeBatchDeletionTest.aCallThatARebuildHasOvertakenIsRefusedAndSkipsNoRun`. The tester's cases, for a check and for a deletion, pass on a real node.

## Cost

These three calls read the batch's memberships once more. One that a rebuild makes holds `null` if it has no list of checks to hold. Older versions read neither.

## Review

Read, and run on a real node, by a tester who did not write it. Both original cases pass. A call also gets 503 if the rebuild has given back only a known run's membership, or the whole batch, and so does a cancellation; each succeeds when repeated.
A deletion that is overtaken by a returning pin spares that run, one that is overtaken by a returning rejection leaves no batch, and a call on a batch that got nothing back is served. The test was not run without the fix. No existing test was made weaker.
The load that first showed it (three restores, 9,443 attempts) passes too.
