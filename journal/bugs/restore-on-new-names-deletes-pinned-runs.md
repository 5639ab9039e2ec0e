# Nodes under new names deleted every copy of some runs

## Who found it

An independent test of 3.0 on real processes.

## How it showed

Six nodes were restored under new ids. 6 and 12 of 30 pinned runs got 503, and were deleted after `--retention`.

## Cause

The sweeper took a copy for a stray if the file's row did not name this node, and deleted it without the collector's second look.

## Fix

One `Remover` serves both. A stray is a file with no row. Any other unnamed copy goes only once all replicas have read theirs through. Until then it is offered to repair, also if 3.0 had set it aside.

The same mistake was in four more places. A pack's successor was sought only if the replicas denied the pack, and not if they were away. A file counted as lost though members were silent, or beyond the first 64.
A former replica kept its removal row for a lost file. And a drain went by the node's name alone; it now asks the node too.

## Test

`RenamedDisksTest`, and `DrainTest.aNodeMayNotGoWhileItHasTheLastCopyUnderAnotherName`.

## Cost

Each replica reads a moved file once more. No logs count as lost while a member is silent. A sweep does nothing on the answer of a 3.0 keeper. A drain waits for the first sweep of a node that has just started.
