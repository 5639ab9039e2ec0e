# Rebuild exits zero beside a refused receipt

**Found by** an independent test of the operator's tools.

**How it showed.** With the alarm of a refused receipt standing, a plain rebuild from another machine exited with 0.

**Cause.** The alarm was only appended to the message of a success.

**Fix.** It is a refusal, with exit code 2.

**Test.** `ReceiptsTest.aLossIsAnErrorThoughPositionsHaveCaughtUpUntilAForcedRebuildPutsItInDoubt`, which had asked for the 200.

**Cost.** A made-up receipt has the same effect, until `--accept ''`.
