# pending-keeper-hides-a-lost-one

Found by an independent test of the operator's tools.

## How it showed

With one keeper of three dead, a node that waited with `--add-keeper` set `cutcheck_zookeeper_servers_down` to 0, and `cluster drain` said that the dead keeper may go.

## Cause

The node registered as a keeper before the ensemble had it, and both count the members that are keepers.

## Fix

It registers as an ordinary member until its server finds itself in the ensemble (`EmbeddedServer.isCandidate`). Its `/readyz` says what it waits for.

## Test

`MembershipTest.aNodeThatWaitsToBeAddedDoesNotStandInForALostServer`, seen to fail without the fix.

## Cost

A new keeper registers twice, and fetches the rows a moment later.
