# The read token made a node exit with requests for proofs

## How it showed

The read token asked 496 queries of 62 KB, and then all their proofs at once. A node with a heap of 1 GiB ran out of it and exited, and the next that was asked lost its session.

## Cause

Up to 512 reads wait for a core. Each held its query's syntax tree and its parsed report, and no bound counted those.

## Fix

A call for proofs counts the check's report and its query's tree against `CallerMemory` first. So do a diagram and a diagnosis of an ad-hoc query.

## Test

`GreedyCallersTest.aCallThatKeepsAStoredQueryWhileItWaitsForACoreIsCounted`.

## Cost

One more read of the check's record. With a heap of 1 GiB, about 18 such calls on the longest queries may be open, and the others get 503.

## Review

A real node with 512 MiB and no tokens had 250 queries of 60 KB, and got 500 calls at once for their proofs, then diagrams, then diagnoses. It answered 9, 9 and 44, gave the others 503, and stayed ready. Nothing was found.
