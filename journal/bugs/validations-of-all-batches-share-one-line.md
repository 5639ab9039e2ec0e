# Runs that were sent without a suite all waited in one line

**Found by** an independent test of the queue.

**How it showed.** A small batch's run was validated only after 497 of another batch.

**Cause.** A job's line was that of its first asker, and nobody asks for a validation.

**Fix.** A validation takes the line of its run's first batch.

**Test.** `UnvalidatedRunsTest.aValidationWaitsInTheLineOfItsRunsBatch`.

**Cost.** None.
