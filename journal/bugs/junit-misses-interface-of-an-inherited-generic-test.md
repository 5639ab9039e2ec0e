# JUnit skipped an interface's query for an inherited generic test

## How it showed

A tester of [an earlier fix](junit-misses-overridden-generic-method.md) found it, on the real programs. The test was `t(V, RunLog)`, and `@Cutcheck` stood on an interface's `t(String, RunLog)`.

## Cause

A type variable was allowed for only in the annotated method.

## Fix

It is in either.

## Test

`CutcheckExtensionTest.orIfTheTestIsGenericAndThatMethodIsNot`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

None of its own.

## Review

The first case was run again with real JUnit, and no longer shows the bug. The test fails without the fix. By reading, a generic test now also gets the query of a mere overload above it whose parameter fits the variable's bound. That adds a check, and hides none.
