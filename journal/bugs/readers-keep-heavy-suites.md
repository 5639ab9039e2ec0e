# Reads of the checks of heavy suites exhausted a node's heap

## How it showed

Forty suites, each just within the [limit on parts](small-suite-fills-node-heap.md), were checked on one run. Then 120 calls at once for their proofs, diagnoses and diagrams exhausted a heap of 300 MB. Those take only the read token.

## Cause

The cache holds one such suite. Each call parsed a copy of its own, and kept it while it waited for a core. Nothing counted those, nor the copy of a job, nor the one that a `PUT` kept while it waited for the catalog.

## Fix

Whatever suite a reader's call is given counts until the call ends (`SuiteLoans`), and all calls share one copy. Beyond about 100 MB the answer is 503, and more than two heavy suites may take only three quarters of that.
A job's memory includes its suite, and a `PUT` keeps only the number of questions.

## Test

`SuiteCacheTest.readersShareTheSuitesThatTheyKeepAndMayKeepOnlyAFewHeavyOnes`.

## Cost

Only two of the heaviest suites can be read at once on a node. Speed was not measured.

## Review

The bound [refused sound digests for good](digest-refused-for-many-versions.md), which is mended. After that, real nodes gave the digest and the issues of 14 nights with a version of 400 KB each.
