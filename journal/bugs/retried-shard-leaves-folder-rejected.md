# A shard's retry left its batch rejected

## Who found it

An independent review of the fixes to batches.

## How it showed

After `submit 'empty/*'`, a retry sent all the runs, and the gate exited with 2: if the folder held links, or if the retry came from another workspace with `--runs`. The fix of unsent-runs-never-reach-their-batch had caused it.

## Cause

A link's origin had only its target's folder. The batch's size was looked at only when the rejection was made.

## Fix

An origin also tells the folder as it was given. Declaring a size removes the rejections of patterns, since the batch is then short without their runs.

## Test

`aPatternIsMendedByTheLinksThatItFindsLater` and `aSizeThatIsDeclaredLaterTakesThePlaceOfAPatternsRejection` in `LackingRunsTest`. Without the fix both gates exit with 2.

## Cost

Nine more characters in a link's origin. The Python client tells only the target's folder.
