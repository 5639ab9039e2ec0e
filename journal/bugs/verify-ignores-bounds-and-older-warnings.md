# `verify` passed a false bound beside `measured`, and dropped warnings under another `engine`

## Who found it

An independent test of the checker.

## How it showed

Both edited reports exited 0, the second under `--strict`.

## Cause

Bounds were read only from an incomplete peak. Warnings were required only of this engine, whose name is the report's own claim.

## Fix

A measured peak with bounds is refused. Another engine's report that lacks a warning is confirmed only in part, and the finding names the warning.

## Test

`VerifyCommandTest.aMeasuredPeakHasNoBounds` and `aVerdictThatHasLostItsWarningIsRefused`, which failed first.

## Cost

`verify --strict` exits 3 on a true older report that this engine would warn about. A query's warnings are still checked only with `--suite`.
