# `verify` refused a search that `check` had certified under a larger budget

## How it showed

With `--budget 4000000000` the proof had no gap, and `verify` exited 1.

## Cause

`SearchPace` stops a search whose estimate is too large for the steps that are left, and `verify` had fewer left than `check`.

## Fix

Before it refuses a proof without a gap on which it stopped early, `verify` tries again with so many steps that only the fixed limit on a search
counts.

## Test

`VerifyCommandTest.aSearchThatWasCertifiedUnderALargerBudgetIsNotRefused`.

## Cost

Refusing a forged proof may take a second attempt, of up to 3 billion steps more.

## Review

Thirteen reports on 9 to 16 processes were made with budgets from 300 million to 100 billion, and verified with the default: other sizes and sums, two and three alternatives, a peak, and `definitely`.
Eleven had a refutation by search, and six of those no gap. `verify` exited 0 on all, and confirmed in full each that had no gap. Nothing broke.
