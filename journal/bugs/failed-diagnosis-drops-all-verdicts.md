# failed-diagnosis-drops-all-verdicts

## Who found it

An independent test of the command line.

## How it showed

An exception in one question's diagnosis made `check` print INTERNAL ERROR and no verdict of the run, which hid a confirmed violation. `explain --suite` stopped in the same way.

## Cause

Each question had a guard, but its diagnosis ran outside it.

## Fix

`Diagnoser.diagnose`, which the terminal, the saved page and the nodes share, turns a failure into a sentence, and drops what it had cached. `explain` reports the one question as failed, goes on, and exits 4.

## Test

`DiagnoserTest.aDiagnosisThatFailsCostsNoVerdictAndNoOtherDiagnosis` plants an exception, and failed before. The guard in `explain` has no test, since no input is known that reaches it.

## Cost

None.
