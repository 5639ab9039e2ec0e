# The catalog would have stopped for good after 2³¹ blocks

## Who found it

A review of the source of 3.0.

## How it showed

With the version of `/head` set to 2³¹ − 1 on a real ZooKeeper server, the second block after that failed with `NodeExists`.

## Cause

A negative version was taken to mean that the znode does not exist.

## Fix

Only an empty value means that. ZooKeeper ignores the version −1, so one write in 2³² is not conditional. It is still made in the session that owns `/leader`, and no other writes there.

## Test

`ZooKeeperSessionTest`.

## Cost

None.
