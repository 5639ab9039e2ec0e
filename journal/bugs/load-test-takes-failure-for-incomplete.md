# `load-test` took a failure of the tool for an incomplete verdict

## How it showed

With a question whose status was `failed`, it printed "incomplete" and exited with 3. Every other command exits with 4 then.

## Cause

`RunScore` counted the two together.

## Fix

Such a run has no final report. Its wrong verdicts are still named.

## Test

`NightScoreTest.aQuestionOnWhichTheToolFailedLeavesItsRunWithoutAFinalReport`, which failed first, and `python3 audit alone --trials load_test_exits`.

## Cost

None.

## Review

`RunScore` was read, and `audit alone --trials load_test_exits` kept all nine cases. `NightScoreTest`'s case fails if the two are counted together again. Nothing was found.
