# `--fail-on-new` forgot a run that was never checked

## How it showed

A run was refused with 409, beside another that had a known failure. `submit --fail-on-new` exited 0.

## Cause

`ResultPrinter` kept two exit codes, one with failures and one without, and a run that could not be submitted raised only the first.

## Fix

One `ExitTally` keeps every code that applies, for `check`, `submit` and `digest --fail-on-new`. Excusing the known failures removes the code 1 and
nothing else. An empty tally gives 2.

## Test

`BatchGateTest.aKnownFailureDoesNotExcuseARunThatWasRefused`.

## Cost

None.

## Review

Beside a known failure, `submit --fail-on-new` was given two folders of one name, a log that grew while it was packed, a file that is no tar, an empty folder, a run that makes the query invalid, and a bucket that is not allowed.
It exited 2 or 4 each time, with an error in the JUnit file. A later gate on the batch [passed after two of them](batch-recheck-passes-rejected-runs.md#review), which is mended.
