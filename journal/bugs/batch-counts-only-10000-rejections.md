# Only 10,000 rejections of a batch counted

## Who found it

An independent test of large batches.

## How it showed

The digest of 12,000 runs said 10,100.

## Cause

`ReadMembers` had no cursor for rejections.

## Fix

It has one, and `BatchReader` follows it for the digest, the summary and the verdicts.

## Test

`StandingTest.everyRejectionCounts`.

## Cost

While a node of 4.0 answers the reads, such a batch gets 503.
