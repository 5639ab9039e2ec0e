# An upload that was acknowledged across a restore was lost

## How it showed

A tester of the operator's tools found it, on real nodes. An upload had committed just before the ZooKeeper servers were killed, and restored within six seconds. It got 201 and no manifest, so no rebuild gave it back. LOST DATA.

## Cause

A manifest is read from the catalog after the commit. That read was repeated into the new session, found no run, and took it for deleted. So could a pin, a tag or a check be acknowledged with the old record's manifest.

## Fix

The work of every writing call fails if it ends in another session than it began in (`MarkTable.guarded`), also on the peer that an upload is passed to. [A restore ends all sessions](replaced-tree-is-believed-for-a-moment.md).

## Test

`RecoveryRacesTest.aWriteIsNotAcknowledgedFromAnotherSession`. It failed without the fix.

## Cost

A write gets 503 if its node's session ends while it is under way, even if nothing was restored. It may have taken effect, as after any 503.

## Review

Somebody else ran the first case on four real nodes: none of 281 acknowledged uploads was lost in five rounds.
Seven more rounds mixed uploads, tags, pins and edits of suites. All 496 acknowledged calls were accounted for (a pin only if no later call on it was in doubt), and each 503 could be repeated.
The window is seldom hit: of 59 refusals whose reasons were noted, two were this fix's. The test fails without it. Checks, cancellations and buckets were not tried.
