# A pytest method that overrode a marked one went unchecked

## How it showed

A tester of the clients found it, with the real plug-in. The documents promise this for JUnit and pytest alike.

## Cause

pytest does not hand a method's markers down.

## Fix

A test without a marker of its own gets those of the nearest marked method that it overrides.

## Test

`test_a_test_without_a_marker_has_that_of_the_method_that_it_overrides`. It failed without the fix.

## Cost

None.

## Review

Somebody else ran the first case again, and it no longer shows. Also run: two levels of overrides, static and class methods, parameters, `unittest`, doctests, an override with its own marker and one without a run. Nothing was found.
