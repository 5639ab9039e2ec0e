# A node with a much larger heap could fill a ZooKeeper server's room with suites

## How it showed

A reviewer found it by reading, and then by a test. Once suites had all the room of the smallest server, every upload got 503, and no deletion or expiry helped. It takes the write token. Nothing was lost, and no answer was wrong.

## Cause

Texts stay for good, and [their bound](suites-fill-the-catalog-for-good.md) followed the heap of the node that was asked. A server told the others how full it was, but not how much room it had.

## Fix

Servers now [tell their room](queries-crowd-a-small-catalog.md), and `SuiteQuota` also keeps the texts to a tenth of the smallest. They count five times, so that is half of it.

## Test

`SmallCatalogTest.aLargerNodeStoresNoMoreSuitesThanTheServerHasRoomFor`, which fails without the quota's change. It stores and deletes suites under the bound of a machine of 4 GiB, and compares a real ZooKeeper server's bytes,
counted as the gauge does, with the room of a heap of 64 MiB. That server now runs the gauge, as a node's does.

## Cost

One more read for each text that is stored. Those stored already stay. A server that is down is [not guarded](unseen-heap-is-not-guarded.md).

## Review

Run with a real server of 128 MiB and a node of 1 GiB. One suite at a time, or eight, the quota holds. **With 32 at once it does not**: all see the same sum, 29 to 32 texts were stored where nine fit,
and uploads got 503 with no run left. That was so in two runs of two, and is [fixed since](suites-at-once-outrun-their-quota.md). The changed test is as strict as before: the same loop and bound, now asserted, and it checks the reason for the refusal. It fails without the quota's change.
