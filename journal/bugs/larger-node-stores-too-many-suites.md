# A node with a much larger heap can fill a ZooKeeper server's room with suites

Status: open

## How it showed

By reading, and then by a test. Once suites have all the room of the smallest server, every upload gets 503, and no deletion or expiry helps. It takes the write token. Nothing is lost, and no answer is wrong.

## Cause

Texts stay for good, and [their bound](suites-fill-the-catalog-for-good.md) follows the heap of the node that is asked. A server tells the others how full it is, but not how much room it has.

## Fix

None was tried. Servers could tell their room, or that suites have half of it. Until then, give nodes equal heaps. The cure is more heap for that server.

## Test

`SmallCatalogTest.aLargerNodeStoresNoMoreSuitesThanTheServerHasRoomFor`, which is expected to fail. It stores and deletes suites under the bound of a machine of 4 GiB, and compares a real ZooKeeper server's bytes,
counted as the gauge does, with the room of a heap of 64 MiB. It starts no nodes with those heaps.

## Cost

None.
