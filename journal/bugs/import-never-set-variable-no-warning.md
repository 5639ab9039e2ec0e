# An imported process that never set a variable earned no warning

## How it showed

A tester of the clients found it, on the real programs. A process had a token from the start and never gave it up, so its log did not mention it. A second holder passed `--strict`.

## Cause

The warning of an unknown first value left out processes that never set the variable. Another covers those only for integers that are compared.

## Fix

In an imported run it now names them too, unless that other warning does.

## Test

`FitStatesAndMapsTest.andOfOneThatAProcessNeverSets`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

A query over all processes of an import warns if some lack the variable, until it leaves them out or `--init` gives a value.

## Review

The first case passes. Six more queries on a real import, of strings, sums, peaks, lists and arithmetic, each warned, and one that reads only a process with a value did not.
