# A run that was named like another's double took its place

Status: fixed. WRONG on a page; the exit code was right.

## How it showed

A tester of the clients saw it. With runs named `run`, `run` and `run (2)`, the saved page's link for the failing run opened the passing run's report. By reading, `view a a@3 a` left a run out.

## Cause

The second run of a name got a number, and nothing asked whether that name was taken too.

## Fix

Both go on to the next free number.

## Test

`SavedPageTest.aRunThatIsNamedLikeAnothersDoubleKeepsItsOwnReport` and `ViewNamesTest` failed without the fix. The first case, run again, saves three reports.

## Cost

None.

## Review

By someone who did not write it, with the real program. The saved page of `run`, `run` and `run (2)` has three reports, and `view a a@3 a` lists three runs. Nothing was found.
