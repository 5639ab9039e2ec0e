# Suites could take all the catalog's room for good

## How it showed
By reading, and then by a test. Suites count five times against [the catalog's bound](runs-and-tags-fill-the-catalog.md), so their own quota of 256 MiB was more than all the room on a machine of 4 GiB.
Once they had it, every upload would get 503, and no deletion or expiry would help. It takes the write token.

## Cause
Texts stay for good, and their quota did not follow the heap.

## Fix
A node stores no new text once all would take half of the catalog's share of its own heap (`HeapShares.roomForSuites`).

## Test
`FullCatalogTest`. It now stores its suites before the node gets its small heap.

## Cost
120 MiB of texts on a machine of 4 GiB. Those stored already stay. A node with a much larger heap than a ZooKeeper server's could still [store too many for it](larger-node-stores-too-many-suites.md).

## Review

Only read. The smallest heap still leaves 400 KiB for texts, and neither a stored text, a suite's deletion nor a rebuild needs room. Nothing was found.
