# A late put broke the chain in a bucket that ignores conditions

## Who found it

A review of the source.

## How it showed

In simulation. A block's put was held back, ZooKeeper lost that block, and the next leader used its slot. The put then landed. A rebuild found the log broken there, and would have needed `--force`.

## Cause

Two blocks can share a slot if the head goes back, and only `If-None-Match` kept the confirmed one.

## Fix

Only a block that follows a leader's start can meet that. The writer first puts a second copy under `spares/`, with its hash in the key. A reader whose next block names another predecessor fetches that. 3.0 ignores these objects.

## Test

`BucketArchiveTest.aLatePutFromBeforeTheHeadWentBackBreaksNoChain`, which failed before.

## Cost

One more put after an election, a snapshot or a failure. If no block follows the displaced one, nothing names it, and a node that has heard of it still makes the rebuild ask for `--force`. That block has no call in it.
