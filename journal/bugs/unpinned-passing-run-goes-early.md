# A passing run went as soon as it was unpinned

## Who found it

An independent test of the operator's tools.

## How it showed

It had been pinned when `--retention-passed` ran out, and so was promised the full retention.

## Cause

Pinned runs are not in the index of ages, so the cursor had not moved past the last one.

## Fix

Unpinning such a run records that its moment has passed.

## Test

`OutcomesTest.norDoesOneThatWasPinnedAtThatMomentThoughItIsTheLast`.

## Cost

One small row for each such run.
