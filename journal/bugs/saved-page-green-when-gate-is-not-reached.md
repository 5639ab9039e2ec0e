# A saved page was green though its gate was never reached

## Who found it

An independent test of the gate.

## How it showed

The command exited with 2 or 4, and its page said "No trouble". The JUnit file could have another code than the command.

## Cause

The page ignored the exit code, and that was settled only after the files were written.

## Fix

`ResultPrinter` settles it first, also for a refusal and for output that can't be written. The page shows it on every screen.

## Test

`GateBrowserTest.aSavedPageSaysThatItsGateWasNotReached`, which fails on 3.0. So does `WholeAnswersTest.theFilesSayThatTheResultsCouldNotBeWritten`.

## Cost

None that was seen.
