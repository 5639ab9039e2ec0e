# Lastingly wrong listings can hide what the index lacks

Status: open. WRONG: a false pass, only after the catalog is lost or restored, and on a store that breaks what [promises.md](../../docs/promises.md#on-an-object-store) asks of it.

## How it showed

The developer of [the last fix](wrong-listings-still-hide-a-rejection.md) showed it in simulation. Four puts of a node's heads timed out, and landed after a later run was acknowledged and the node was killed.
Listings then left that run out, and the rebuild did not name it.

By reading, there are three more ways:

- One late put is enough if it is of an earlier process that never stored a head, or that had moved on by two, and the next process is killed too before it mends the head, which takes up to a minute.
- What an older version stores is in the index only after the first sweep of the upgraded cluster.
- After a restore, only the survey reads the index. Until it ends, a suite's bare name may mean an earlier text. A loss of the last moments, which the count can't show, starts no survey.

## Cause

An object that gets alone find has a key that is known beforehand, and so is written more than once. Without conditional puts, a late one can set it back.

## What was tried

Two fixes were built and kept: the index, and then four heads for each node, with notes and issues. Each made the gap smaller. Nothing was built for what is left.

## Test

`OpenBugsTest.theIndexOutlastsALatePutOfEachHead` in `cluster/store`, which is expected to fail. The other three ways have none.
