# Acknowledged spans were lost when the run could not be made

## How it showed

The listener answered 200, and at the end ran out of memory, met a cycle, or refused an `--init`. Nothing was kept.

## Cause

The spans were only on the heap.

## Fix

`SavedExports` syncs each export to a folder beside `--out` before the answer. It is deleted once the logs are synced, and otherwise stays,
with a message on how to import it. A mark in it keeps that import unsealed if spans were missing. A failed write of the run leaves no logs.
The limit on spans is as before: refusing sooner would lose spans that a larger heap can now import. The cycle is gone with
[otlp-invented-order](otlp-invented-order.md).

## Test

`ImportCommandTest.acknowledgedExportsOutliveAFailureAtTheEndAndCanBeImported`.

## Cost

Two syncs an export (not measured), and disk space for the exports while it listens.

## Review

The folder of a listener that died in mid-run had no mark, so importing it gave half a test as a sealed run. It now has `listener-has-not-ended` from the start until an orderly end
(`ImportCommandTest.theExportsAreAWholeRunOnlyOnceTheListenerHasEnded`, which failed first).
