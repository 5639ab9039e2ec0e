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

## Review

On real nodes the first case no longer shows the bug. Its test fails on the code before the fix, and no older test was weakened.
Eight more spellings each got 400 and left a rejection: among them bad UTF-8, a bad key, an empty or repeated `from`, and a check's path.
A sound pin that names a batch got 204 and left none, and so did a badly encoded one that names no batch.
