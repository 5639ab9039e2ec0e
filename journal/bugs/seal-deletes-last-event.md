# Sealing deleted a last event that had no line break

## How it showed

A legal log written as `"\n".join(lines)` lost its last line to `seal`, for good, and the run then passed.

## Cause

Both libraries took whatever follows the last line break for a torn write. `seal` also overwrote a manifest that was there.

## Fix

A last line is removed only if it opens an object and never closes it. Anything else stays, for the reader to judge. A manifest that is there keeps
its tags, its processes, and any count that is higher than the log's, so a second seal can't hide a loss.

## Test

`ProcessLogTest.aWholeLastLineNeedsNoLineBreak` and `sealingForgetsNothingThatAManifestSays`, and their twins in `test_logging.py`.

## Cost

A manifest left from an earlier run in the same folder now makes the new run `truncated`, and one that is no JSON stops the seal.

## Review

In Python, last lines that end in a carriage return or a space, or have braces and escapes in a string, were kept. The Java library was only read.
