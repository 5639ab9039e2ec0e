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

## Review

`expect=""` and `expect=False` beside a query were dropped, so a `definitely` that held passed. They now reach the program, which refuses them
(`test_an_expectation_that_is_no_verdict_is_refused`, which failed first). The Java relative has its test, which was run. By reading, an annotation with both a query and a suite
applies `expect` to the query alone, as its documentation says.
