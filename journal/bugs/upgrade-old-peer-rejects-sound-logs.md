# An upgraded node relayed the rejection of a 1.0 peer

## How it showed

One node of three was upgraded. It passed sound runs with maps to peers that can't read them, and answered 422 `malformed`.

## Cause

A peer's rejection was final: see [small-peer-rejects-sound-logs](small-peer-rejects-sound-logs.md).

## Fix

The node validates for itself what a peer has rejected. One that takes no runs, as when it drains, asks a peer of its own version, if there is one.

These relatives remain, by reading. They need logs or suites in 2.0's forms before the last node is upgraded, and end with the upgrade:

- A 1.0 node that gets such logs from a client rejects them.
- A check of such a suite or run that is given to a 1.0 node stays `running`, and a 1.0 node answers 500 for the reports and summaries of such a suite.

## Test

`UnequalPeersTest.whatAnOldPeerCannotReadIsReadByThisVersion`.

## Cost

A bad upload that was passed on is validated twice.
