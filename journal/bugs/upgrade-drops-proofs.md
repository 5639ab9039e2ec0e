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

None.
