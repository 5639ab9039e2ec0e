# A restart after a restore brought deleted runs back

## Who found it

An independent test of the operator's tools.

## How it showed

A restored batch was deleted, and a node restarted before `--accept ''`. Five of its runs were back as `restored-HASH`.

## Cause

Each start goes through the forgotten files again. A pack had [no names](repacked-runs-lose-their-names.md), so nothing tied its parts to the deletion.

## Fix

While the cluster is in doubt, deleting a run also counts as deleting the name that its logs would get. That holds for the packs of 3.0 too.

## Test

`DeletionInDoubtTest`.

## Cost

One more absence for each run that is deleted in that time.
