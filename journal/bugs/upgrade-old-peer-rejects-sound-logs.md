# An upgraded node relayed the rejection of a 1.0 peer

## How it showed

One node of three was upgraded. It passed sound runs with maps to peers that can't read them, and answered 422 `malformed`.

## Cause

A peer's rejection was final: see [small-peer-rejects-sound-logs](small-peer-rejects-sound-logs.md).

## Fix

The node validates for itself what a peer has rejected. One that takes no runs, as when it drains, asks a peer of its own version, if there is one.

What a 1.0 node itself answers [remains](old-node-cannot-read-newer-forms.md).

## Test

`UnequalPeersTest.whatAnOldPeerCannotReadIsReadByThisVersion`.

## Cost

A bad upload that was passed on is validated twice.

## Review

With one of three 1.0 nodes upgraded, two bursts of 40 runs with maps, plain and compressed, went to that node. All got 201, a repeat got 200, and the batch had no rejection.
A check of a suite with parameters stayed `running`, and the 1.0 nodes answered 500 for it, until they were upgraded. Then it was decided. 1.0 refuses `skew` and `owner`, so it decides nothing without them. A draining node was not tried.
