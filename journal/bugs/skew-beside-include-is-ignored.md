# skew-beside-include-is-ignored

## Who found it

An independent test of the shipped suites.

## How it showed

A suite with `skew = 10` and `include = ["suites/register.toml"]` was checked with no bound, so a stale read passed `--strict`.

## Cause

A file's `skew` and `unset` applied to its own questions only, even if it had none.

## Fix

In a file without questions, both apply to the questions that it includes. In any file, the bound also reaches the included questions that have `before` or `linearizable`, since those pass falsely without it. The nearest bound wins, and two that disagree refuse the suite.

This departs from the documented "their own file only" just where that was void or gave a false pass. Letting every question inherit would have weakened included questions that today are checked under all schedules.

## Test

`IncludesTest.aSkewBesideAnIncludeReachesItsQuestions` and `aFileWithoutQuestionsDeclaresUnsetForThoseThatItIncludes`, which failed before.

## Cost

Such suites change their meaning. An included file can keep its own with `skew = inf`.
