# A gate on a batch passed its rejected runs

## How it showed

`submit --batch B --wait` with no run exited 0 for a batch whose runs were all rejected. Its digest called the earlier issues gone, and listed every
question under "No trouble".

## Cause

The command listed only the batch's stored runs, and asked the digest only if a verdict had failed. The digest left rejected runs out of "decided in
every run". Two relatives: a tar that was too long, and a run that was rejected while it was fetched from a bucket, were never recorded in their batch.

## Fix

The batch's rejections are results of the command. `--fail-on-new` always judges the whole batch. A rejected run leaves each question open, and the digest and
the page say "Not checked". The two other rejections are recorded. If the batch fails a command whose own runs all pass, the JUnit file gets an error.

A batch still does not hear of an upload that got 409, or of a rejected one under the name of a run that it has. The command that sent it exits 2.

## Test

`BatchGateTest.aBatchWithRejectedRunsNeverPasses` and `norDoesOneWithARunThatWasTooLargeToBeRead`.

## Cost

`submit --fail-on-new` asks for a digest even if its runs all pass. So it now exits 1, 2 or 3 for the batch's other runs, as it did already beside a known
failure: 3 if they are still running, or were asked another suite only. Jobs that share a batch should gate once, at the end.
