# A suite of 2.5 KB took hundreds of megabytes

## How it showed

Five suites with a chain of 180 definitions exhausted a heap of 1 GiB, and deleting them did not help.

## Cause

Only the expanded characters were limited, but each use of a definition is kept, and each question copied the file's `unset`. The cache weighed the written text, and any number were parsed at once.

## Fix

`SuiteReader` counts tokens, uses and copied names, and `Expander` stops a query at 262,144 uses. A node takes a new suite with up to 500,000, parses one at a time, and weighs its cache by that count.
The cache holds softly, and shares ad-hoc queries too. Questions share their file's `unset`.

Suites' texts still have no quota, and stay in the catalog. That takes the write token, and as many bytes sent as stored.

## Test

`SuiteCacheTest.aSmallSuiteThatWouldTakeMuchHeapIsRefused` and `questionsShareTheirFilesUnsetNames`.

## Cost

A cluster refuses a new suite that expands to over 500,000 parts. A stored one may have 4,194,304, as may a local one. Beyond that, or beyond the limit on a query, it no longer parses, and its checks must be deleted with their runs.
