# After an upgrade, stored reports got no proofs

## How it showed

`proofs=true` answered 200 with the plain report.

## Cause

`ProofService` gave up on any report of another engine.

## Fix

See [upgrade-same-engine-name](upgrade-same-engine-name.md).

## Test

`scripts/test-upgrade d6bdd11`, which `.ci/run` runs.

## Cost

A proof that the verdict's own budget no longer pays for takes a second check, with 64 times as much.

## Review

Three nodes of 1.0, and of 54240ace, decided two or three suites and three ad-hoc queries. Proofs were asked of a new node after one upgrade, after all, and after the reports had been lost, and the suites' were given to `verify`.
The statuses stayed and there was no alarm. One verdict got no proof: a peak that 54240ace measured with a budget of 0, which [this engine can't](peak-multiplies-free-steps.md).
Now such a question is asked again with an `AmpleBudget` (`ProofServiceTest.anEarlierEnginesVerdictGetsTheStepsThatItsProofTakesNow`).
