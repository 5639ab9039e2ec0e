# skew-beside-include-is-ignored

## Who found it

An independent test of the shipped suites.

## How it showed

A suite with `skew = 10` and `include = ["suites/register.toml"]` was checked with no bound, so a stale read passed `--strict`.

## Cause

A file's `skew` and `unset` applied to its own questions only, even if it had none.

## Fix

The suite is refused if an included question has no bound and could pass for lack of it. The message gives both readings, and how to write each. The first fix handed the bound down, which [hid violations](included-question-inherits-skew.md).

## Test

`IncludesTest.aSkewThatMayBeMeantForAnIncludedQuestionIsRefused`, which also tries each way out.

## Cost

Such a suite needs `--skew`, or the line in another place.
