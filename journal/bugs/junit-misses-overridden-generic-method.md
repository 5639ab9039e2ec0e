# JUnit skipped the query of an overridden generic method

## How it showed

A tester of the clients suspected it, and another showed it, on the real programs. `@Cutcheck` stood on `t(V, RunLog)`, and the test was `t(String, RunLog)`. Its query was never checked.

## Cause

Overridden methods were found by their erased parameter types.

## Fix

A parameter whose type is a variable matches any type that it could stand for.

## Test

`CutcheckExtensionTest.alsoIfThatMethodIsGeneric`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

An overload that fits such a method gets its query too.

## Review

On the real programs the first case no longer shows the bug. The test fails on the code before the fix, and no older test was weakened.
A chain of two generic classes is checked too. The mirror case still passes unchecked: the test `t(V, RunLog)` is inherited from `Base<String>`, and the query is on an interface's `t(String, RunLog)`. That is [fixed since](junit-misses-interface-of-an-inherited-generic-test.md).
