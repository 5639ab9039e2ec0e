# search-under-for-has-no-checkpoints

## Who found it

An independent test of long searches on a cluster.

## How it showed

A node was killed at 60% of a search under `for …: definitely`. It had saved no checkpoint, and did all of it again.

## Cause

Other nodes can't help with a part of a question, so parts ran on inline workers. Those also keep no checkpoints.

## Fix

A part's search that passes 20 million steps starts again with the job's own workers, which save and resume it but invite nobody. Shorter ones, of which there may be thousands, never ask the catalog.

Bindings that each took less than a checkpoint interval were still all searched again. Those that have held now share one more checkpoint (`FinishedParts`), with the steps that each took, so a budget runs out where it would have.

Not fixed: each binding is planned again, and the visit of cuts one by one has no checkpoint.

## Test

`SearchedPartsTest`, which failed before. On a real node, the search needed 27 of its 51 s after a kill at 60%. One of 40 short bindings needed 6 of its 12 s, where 3.0 needed 10 of 9.

## Cost

A long part repeats its first 20 million steps.
