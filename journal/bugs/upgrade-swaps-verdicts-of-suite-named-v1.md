# The upgrade from 1.0 gave `safety@v1` the verdicts of `safety`

## Who found it

An independent test of upgrades.

## How it showed

1.0 had both suites. `GET /v1/runs/r/checks/safety@v1` said `held` before the upgrade, and `never_held` after it.

## Cause

The import made the one a draft, and gave its name to the first version of the other.

## Fix

Each name keeps its meaning. The bare name is numbered past those that are taken.

## Test

`TreeImportTest.aSuiteOfVersionOneThatLooksLikeAVersionHidesNoOther`. It expected the bare name to become `nightly@v1`, and now checks the text that each name means.

## Cost

Such a suite shows with a number. A catalog that 3.0 has already upgraded keeps the swapped name.
