# The home page showed a batch as passed that had failed its second suite

## How it showed

A tester of the clients found it, on the real programs. A night passed one suite and failed another, or a corrected version of the first. Its row was green.

## Cause

The row counted only the first suite.

## Fix

It has a line for each suite and version, and the trends have them all. Queries that were typed into the page count only if there is nothing else, as before.

## Test

`BrowserTest.theHomePageShowsEverySuiteOfABatch`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

One more call for each further suite of a batch.

## Review

The first case passes. In Chromium, two nights with two suites each showed both in their rows and in the trends.
