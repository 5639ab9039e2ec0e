# A suite of 2.5 KB took hundreds of megabytes

## How it showed

Five suites with a chain of 180 definitions exhausted a heap of 1 GiB, and deleting them did not help.

## Cause

Only the expanded characters were limited, but each use of a definition is kept, and each question copied the file's `unset`. The cache weighed the written text, and any number were parsed at once.

## Fix

`SuiteReader` counts tokens, uses and copied names, and `Expander` stops a query at 262,144 uses. A node takes a new suite with up to 500,000, parses one at a time, and weighs its cache by that count.
The cache holds softly, and shares ad-hoc queries too. Questions share their file's `unset`.

Suites' texts stay in the catalog, and `SuiteQuota` bounds them at 256 MiB, or `--query-space` if that is more.

## Test

`SuiteCacheTest.aSmallSuiteThatWouldTakeMuchHeapIsRefused` and `questionsShareTheirFilesUnsetNames`.

## Cost

A cluster refuses a new suite that expands to over 500,000 parts. A local one may have 4,194,304. Beyond that, a stored one's messages point to the use of a definition, and not into it.
Once the texts fill their space, a new one gets 503 until `--query-space` is raised.

## Review

A suite that an earlier version had stored beyond the new limits no longer parsed. It is now read without the way back into its definitions
(`SuiteCacheTest.aSuiteThatWasStoredBeforeTheseLimitsIsStillReadAndOnlyOnce`). `SuiteQuota` was added (`SuiteVersionTableTest`); a node that has over 270 texts reads each once to count it.

Sixty suites just within the limit were stored at once on three nodes with 300 MB, two of which were paused meanwhile, with no harm. Reading the checks of forty did harm: [readers-keep-heavy-suites](readers-keep-heavy-suites.md).
