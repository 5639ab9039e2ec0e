# A team's gate passed a batch that failed a shared suite

## Who found it

An independent test of the fixes for tokens, on a real node. The bug came with those fixes, and was in no release.

## How it showed

A token without prefixes had asked a team's batch a suite, which it failed. `digest --fail-on-new` exited 0 with the team's token, and `export` left those verdicts out.

## Cause

[Foreign suites were left out](run-listing-shows-foreign-names.md) of the batch's `suites`, which clients take for all that it was asked.

## Fix

The list keeps each as `(hidden)`. Any client that goes through it, of 3.0 too, gets a 403 that says to give `--suite`. The page says that there is such a suite.

## Test

`NamedTokensTest` requires exit 2 of `digest` and `export` on such a batch. `TwoUsersBrowserTest` looks for the page's note.

## Cost

None.
