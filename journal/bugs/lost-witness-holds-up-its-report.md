# One lost witness kept a whole report at 503

## Who found it

A [comparison of the promises](../promises-compared.md) with the brief, the other documents and those of 2.1.

## How it showed

3.0 decided ten `definitely` on a run of 4,000 processes with a guessed order, which 3.1 leaves `incomplete`. The row had room for eight witnesses. Another question was open, and the report's files were removed.
Seven minutes after the upgrade the report was still 503, and its job was set aside.

## Cause

A `held` is never shown without a witness, so the attempt failed. It failed in the same way each time, and a lost report comes back only whole.

## Fix

The report comes back with that one question as `failed`, which is how the tool says that it has no answer to one question. The error names the status, which stands in the row and in all summaries, as taken on trust.
This happens only once the engine has given its own final, undecided answer. After a failure that may pass, the job is tried again as before.

[Silence had been chosen](../migration.md#a-report-that-is-lost-before-it-is-read) because `failed` differs from the batch's status. But it is no verdict, it exits with 4, and silence cost the other verdicts and a job that never ended.

## Test

`VerdictPublisherTest.aWitnessThatIsNotFoundAgainHoldsUpNoOtherQuestion`, which failed before. It replaces a test that required the open question to stay open.
`aLostReportWaitsWhileItsWitnessesAreLookedFor` and `LostWitnessTest.aPeakWithNoWitnessIsNotShownAndStaysInItsRow` replace two that required the silence.
On the real node the report was back in 3 s, with the open question decided and no alarm. `submit` exited with 4, and so did that of 3.0.

## Cost

[That one status](lost-witness-is-not-found-again.md#what-is-left) differs between the report and its batch. Asking again starts no job, since this engine would say the same; a later engine no longer tries by itself.
