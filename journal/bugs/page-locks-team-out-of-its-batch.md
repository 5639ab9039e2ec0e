# One question by another token replaced a team's pages with an error

## Who found it

An independent test of the page, in Chromium.

## How it showed

A token without prefixes pressed "Ask the batch". The team's home row, batch and runs then showed only a 403. The team could not use that button itself.

## Cause

The node listed suites that the token may not read, and the page asked for each. The button named its suite `asked-…`.

## Fix

The node [calls them `(hidden)`](run-listing-shows-foreign-names.md). The page shows the others, and says that there is one more. If `asked-…` is refused, the page names the suite `BATCH.asked-…`.

## Test

`TwoUsersBrowserTest`.

## Cost

None.
