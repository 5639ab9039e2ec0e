# `expect` beside `suite` was ignored

## How it showed

`check(run, suite=…, expect="held")` passed a run in which nothing held. So did `@Cutcheck(suite, expect)`.

## Cause

Only the suite that is made from queries read `expect`.

## Fix

Both refuse an `expect` that has no query to apply to.

## Test

`test_logging.py`: `test_an_expectation_beside_a_suite_is_refused`; `CutcheckExtensionTest.anExpectationBesideASuiteIsRefused`.

## Cost

Such a test now fails with a message.
