# The path of `--server` was dropped

## How it showed

A tester of the clients found it, behind a gateway with two clusters. With `--server http://gw/staging`, a gate judged, and `delete batch` deleted, the batch of the cluster at `/`.

## Cause

Each call's path replaced the URL's.

## Fix

It is appended, as in the Python client (`ServerHealth.at`).

## Test

`RetryingSenderTest.aServerBehindAGatewayKeepsItsPath`. It failed without the fix.

## Cost

A stray path, such as `/v1`, was ignored and now gets 404.

## Review

Somebody else ran the first case again, and it no longer shows. URLs that end in `/`, `//`, a query or a fragment still work, and a stray path gives exit code 2. By reading only: `ClusterClient.ask` doubles the path behind a gateway that rewrites `Location`.
