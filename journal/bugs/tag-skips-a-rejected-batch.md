# `--tag` passed over a batch whose runs were all rejected

## Who found it

A review of the source listed it as a lead.

## How it showed

`recheck --tag commit=f` exited with 0, though one of that commit's two batches had only a rejected run.

## Cause

Tags belong to stored runs.

## Fix

A batch with rejections and no run is chosen by any tag, since its manifests' tags can't be known.

## Test

`LackingRunsTest.aTagDoesNotPassOverABatchWhoseRunsWereAllRejected`.

## Cost

Such a batch of another commit is chosen too, unless a name or `--line` rules it out.
