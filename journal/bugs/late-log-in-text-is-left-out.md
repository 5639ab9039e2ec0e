# A misnamed log that starts late in other text is left out

## Who found it

The author of [the fix for earlier ones](log-after-other-text-is-left-out.md).

## How it showed

`b.out` has 5 MiB of text, and then the only log of `b`, which no message names. The run passes without it.

## Cause

Only the start of a file that is not named as a log is searched.

## Fix

Open. None was tried. It takes reading every other file whole, also from a bucket. A `manifest.json` that lists the processes rejects such a run.

## Test

`open-bugs/late-log-in-text-is-left-out`, which is expected to fail.

## Cost

None.
