# `submit` said that a large run from a bucket had been deleted

Status: fixed. WRONG: a false failure, in plain use. [An earlier fix](submit-reports-a-successors-verdict.md) caused it.

## How it showed

A tester of the operator's tools found it, on a real node. `submit s3://… --wait` of a new run with 4 MiB or more of plain logs showed no verdict, and exited with 4.

## Cause

The acknowledgement named the hash of the tar as it had come, and the report that of its stored, compressed form. A client compresses its own files first, which hid that.

## Fix

The receipt has the hash of the run's record (`UploadPipeline.create`), as that of a repeated upload has.

## Test

`HttpApiTest.theAcknowledgementOfPlainLogsNamesTheRunAsItsReportsDo` failed without the fix. The tester's case no longer shows the bug.

## Cost

None.

## Review

By someone who did not write it, on real nodes. The first case passes. On each of three nodes a large plain run had one hash in its acknowledgement, its repetition and its report, and so had six uploads of one run at once. Nothing was found. Older nodes were not run beside these.
