# A forced rebuild left out logs that the store had

## Who found it

A review of the source.

## How it showed

On real nodes, in two ways. A run that 3.0 had acknowledged with a stray `c.json` got 404 after a restore. So did the run of a second cluster, if the first had once deleted its name. Both files would have expired.

## Cause

`ForgottenRuns` validated them by the rules for new uploads. And it held a file's stamp against the block of the deletion, though a second cluster counts its blocks from 1.

## Fix

They are read as any stored run is. The catalog notes when it took another cluster over. A deletion from before then keeps its name free, and the logs come back as `restored-HASH`.

## Test

`upgrade/test_forgotten_runs.py`. Both cases failed before.

## Cost

After such a takeover, a leftover copy of a deleted run comes back under that name too. A run beyond every node's present limits still does not come back; the log now names it.
