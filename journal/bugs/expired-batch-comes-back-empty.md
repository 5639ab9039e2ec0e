# A rebuild can bring an expired batch back empty

Status: open. It loses nothing.

## How it showed

A tester of [a fix](expired-failure-leaves-a-passing-night.md#review) found it, on real nodes, in 2 of 9 runs. That fix has probably caused it. The catalog was lost just after the batch had gone. A new night of its name took the old place among the nights. No false pass was shown.

## Cause

A stale copy of the shared records has the batch's entry for expired runs, and only the catalog knows that it has gone.

## Fix

None was tried. The sweep could store a note. The first fix stays, since its bug was a false pass.

## Test

`ExpiredFailuresTest.aBatchThatHasGoneIsNotBroughtBackByAStaleCopy`, which is expected to fail.

## Cost

None.
