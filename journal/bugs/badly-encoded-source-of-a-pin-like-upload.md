# An upload that looked like a pin, and was badly encoded, left no rejection

## How it showed

A tester of an earlier fix found it, on the real programs. `PUT /v1/runs/a/pin?batch=B&from=…`, with a bare `%` in a parameter, got 400, and the batch passed.

## Cause

[The test for a source](misread-upload-leaves-no-rejection.md) threw that 400 before the upload's route was chosen.

## Fix

A parameter that can't be read may be a source, so the call counts as an upload.

## Test

`BatchGateTest.andOfOneWhoseNameMakesItAPinOrACheck`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

A real pin or check that names a batch, and is badly encoded, leaves a rejection there.
