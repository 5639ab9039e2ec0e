# A keeper that starts while its name does not resolve stays an ordinary node

## Who found it

An independent test of the operator's tools.

## How it showed

Three keepers restarted during a short outage of DNS. The cluster was not ready 75 s after the names resolved again (P80, P101). Another restart cured it, and nothing was lost.

## Cause

`CoordinationFlags.ownAddress` decides once, and takes a name that does not resolve for another machine's. A node whose `--host` is spelt as in `--keepers` needs no lookup.

## Fix

The node goes on looking (`UnresolvedKeepers`). If such a name turns out to be its own, it says so and exits with 4, as it does when it loses a thread that it needs. Whatever started it starts it again, now as a keeper.

Refusing to start would also stop every node whose list names a keeper that is gone for good. Starting the server late would need no restart, but a node's options, its member's name and its sessions all depend on whether it has one.

## Test

`LateNameTest`, which failed without the fix. Three real keepers were ready 15 s after their names resolved again.

## Cost

A node that nothing restarts is down, where it was an ordinary node. While a keeper's name does not resolve, the other nodes look it up as often as the JVM's cache lets them, every 10 s.
