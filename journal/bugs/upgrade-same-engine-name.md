# Different engines had one name, so proofs changed final verdicts

## How it showed

After an upgrade from `0a21eca`, `proofs=true` showed other methods, raised the alarm, and gave a report that `verify` refused.

## Cause

`Report.ENGINE` had stayed "2.0", and `ProofService` returned the new verdict whole.

## Fix

The engine is "2.1". `ProofService` attaches only the proof, the schedule and the bindings to the stored verdict. Of another engine's verdict, only a
contradiction is an alarm. Where this engine leaves the question open, the verdict says so under `no_proof`, and the report does not claim to have
proofs.

## Test

`ProofServiceTest`. `EngineNameTest` fails when the reports of a fixed corpus change and the name does not. `scripts/test-upgrade` asks for proofs,
verifies them, and fails on an alarm.

## Cost

A search that is under way during the upgrade starts again, since checkpoints carry the name. `--version` says 2.1.

## Review

`ProofServiceTest` failed once every engine was taken for this one, and `EngineNameTest` once witnesses were not minimized. Its runs never spent a budget, so it now has
searches at 36 budgets too. That failed when a step's price rose by half, but not when a minor one rose by an eighth: it is a sample.
An unfinished report of an earlier engine was shown under this one's name, and [that is mended](upgrade-lost-report-never-returns.md).
`verify` confirmed in full a report with proofs of 1.0 and one of 2.0, and accepted four rejections of each.
