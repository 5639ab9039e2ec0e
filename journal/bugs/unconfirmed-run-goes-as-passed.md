# A run that no checker had examined expired early

## Who found it

An independent test of the operator's tools.

## How it showed

With `--no-certify` and `--retention-passed`, its logs were gone before anybody could verify them.

## Cause

The row told of verdicts that were confirmed in part, but not of those that were not confirmed at all.

## Fix

It records whether the checker examined every decided verdict.

## Test

`OutcomesTest.norOneThatNoCheckerHasExamined`.

## Cost

Runs that 3.0 checked get the full retention.
