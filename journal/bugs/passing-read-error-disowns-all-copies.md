# A passing error in reading disowned all copies

## How it showed

After 20 s without file descriptors, no run could be read until the nodes were restarted.

## Cause

`LocalReplicas.sound` treated any error like a wrong hash, and nothing looked at a disowned file again.

## Fix

A file is disowned only if it is missing or differs. One that can't be read stays, is not confirmed until it has been read through, and is replaced if another copy can be had. The node says that it is in doubt, so that no report is forgotten for it; after an hour it counts as missing. A disowned file that is back and sound is taken back before any fetch.

## Test

`UnreadableCopiesTest`.

## Cost

One more field in the answer to `/peer/hold`. A report that no replica can ever read again is computed anew after an hour, and not at once.

## Review

One relative was still there. A file that had been missing for a while, and was back, was left out when its run was set aside, and so destroyed. It is now set aside too
(`UnreadableCopiesTest.aFileThatWasAwayIsSetAsideAndNotDestroyedIfTheCatalogLacksItsRun`).
