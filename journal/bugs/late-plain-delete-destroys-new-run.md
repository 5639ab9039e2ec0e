# A plain `DELETE` that was held back destroyed a later, pinned run

## Who found it

It was a known issue of 3.0. An independent review of those wrote its reproduction.

## How it showed

A `DELETE` without `Cutcheck-Sent-At` was held back. Its client repeated it, stored another run of that name and pinned it. The first attempt then arrived, and deleted that run.

## Cause

A call without the header is dated by its arrival, and has the very bytes of a new one.

## Fix

Such an attempt does harm once the same call has been carried out and undone. `Call.giveUp` notes each deletion of a run, a batch or a pin, and refuses an undated one with 428 if the thing is back. All other plain calls work as before.

What stays: a plain call that is held back and never repeated is the only such call that the cluster ever sees. Nothing tells it from one that was just sent. Other plain calls that are held back can still undo a later one, but remove no logs and no verdicts. Deletions from before the upgrade have left no note.

## Test

`RunIdentityTest`, for a run, a batch and a pin. Without the fix each gets 2xx.

## Cost

A script that deletes one name again and again with plain calls must send the header from the second time on. Until all nodes are upgraded it gets 503 in place of 428.

## Fixed in 4.0

[A plain write may only add](../plain-writes.md): any that would remove or replace what a client has set gets 428. `ArrivalClock` and the record of earlier removals are gone.
The tests are `LateCallsTest.norDoesOneThatIsHeldBackOnItsWay` and `aPlainCallGets428IfAndOnlyIfItRemovesOrReplaces`. It costs a script that deletes with `curl` a header.
