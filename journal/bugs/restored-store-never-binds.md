# restored-store-never-binds

## How it showed

A `store` folder with the marks of two catalogs could never be rebuilt, or passed for the new one.

## Cause

`LocalReplicas` read only the first mark.

## Fix

All marks are read. Any foreign one asks for a rebuild, which makes each a predecessor and leaves one.

## Test

`IncompleteRebuildTest.aFolderWithTheMarksOfTwoCatalogsAwaitsARebuildThatLeavesOne`.

## Cost

None.

## Review

Tried in simulation: folders that come back under other node names, and folders whose runs are all set aside (`AbsentNodesTest`). Both await the rebuild, and it succeeds.
