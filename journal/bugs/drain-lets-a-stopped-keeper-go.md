# A drain said that a stopped keeper may go

## Who found it

A review of the fixes to restores.

## How it showed

`cluster drain` of a keeper that was down exited 0 with "these may go", as in [the first find](drain-lets-keepers-go.md).

## Cause

Only members said whether they run a ZooKeeper server.

## Fix

A node's row says so too. While members run fewer servers than ZooKeeper lists, a node that left with one may not go, and the command exits 2. The drain itself goes on, since it is also the way to give up a lost disk.

## Test

`DrainTest.aKeeperThatIsDownMayGoOnlyOnceItHasBeenReplaced`.

## Cost

While a server is missing, a node that has been down since 3.0 can't go either, since its row does not tell.
