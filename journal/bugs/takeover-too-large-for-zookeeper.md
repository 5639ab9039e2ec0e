# A dead node's long queries were never taken over on an existing ensemble

## How it showed

26 ad-hoc queries of 60 KB waited on a node that was killed. They stayed `running`, and the survivors lost their connection to ZooKeeper hundreds of times.

## Cause

Takeover rewrote 50 records in one transaction, which passed a default server's 1 MiB. Stealing, cancelling and submitting did the like. For reads, see [read-token-wedges-cluster-for-good](read-token-wedges-cluster-for-good.md).

## Fix

`RunTransaction.commitTogether`, through which all of them pass, divides its changes into transactions of 256 KiB.

## Test

`ZooKeeperLimitsTest.manyLongQueriesAreMovedInRequestsThatADefaultServerTakes`.

## Cost

A list of changes is no longer all or nothing, though each change is. Every caller reads again after a failure. No format changes.

## Review

On a default server, 150 runs were asked a suite of 12,000 questions, a node was killed, and the batch was cancelled, asked again, cancelled and deleted. A suite of 491,000 backslashes was stored.
The server refused no request for its length.
