# A gzipped or rotated column log was left out in silence

## Who found it

An independent test of the logging libraries.

## How it showed

Beside a manifest, `b.cut.gz` and `b.cut.1` gave no warning, and two leaders passed `--strict`.

## Cause

Only three exact endings counted as a column log's, whereas any name with `.jsonl` does.

## Fix

Any name with `.cut` before something other than a letter earns the warning, in the engine and in Python's packing. Among runs, a column log is known by its first bytes.

## Test

`OtherFilesTest.aColumnLogUnderAnotherEndingEarnsAWarningBesideAManifest`; `test_client.py`: `test_a_night_goes_on_past_runs_that_are_rejected_at_once`.

## Cost

Such a file is uploaded with its run.
