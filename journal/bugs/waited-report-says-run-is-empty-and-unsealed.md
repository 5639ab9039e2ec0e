# Waited report says run is empty and unsealed

**Found by** an independent check of recorded calls.

**How it showed.** A report that was awaited after a 202 had verdicts, but 0 processes and events.

**Cause.** The check's row from after the wait was paired with the run's from before it.

**Fix.** If the run was not validated at first, both are read again together.

**Test.** `ReportReaderTest.aWaitThatBeganBeforeTheValidationEndsWithTheRunsFigures`.

**Cost.** One more read for such a call.
