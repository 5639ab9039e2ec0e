# A repeated upload passed although its manifest named a missing log

## How it showed

The same logs came again, with a manifest that named a third process. `check` rejected the folder, and `submit` printed the old `never_held`.

## Cause

A repeated upload was compared by its logs alone, and not validated.

## Fix

If its manifest's counts or its ignored files differ from the stored run's, it is validated in full, and gets 422 if it breaks a rule. Otherwise the answer is 200
with its `warnings`, which `submit` adds to the report, so that `--strict` sees them. The stored run and its reports stay as they are, and [the batch keeps the warnings](repeated-uploads-warnings-are-lost.md).

## Test

`BatchGateTest.theSameLogsAreJudgedAnewWithWhatLiesBesideThem`.

## Cost

Such an upload is parsed once more; that was not timed. The answer and the receipt between nodes have a new key, `warnings`, which older ones ignore.

## Review

[Random histories](digest-omits-a-suite.md#review) repeated uploads with a manifest that names a lost log, and with an ignored file. No gate passed wrongly.
