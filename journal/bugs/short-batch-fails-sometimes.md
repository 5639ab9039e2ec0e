# A `sometimes` failed a batch most of whose runs were missing

## Who found it

An independent test of what the release had admitted.

## How it showed

With 2 of 10 runs, the gate exited with 1.

## Cause

It was judged without the shortfall.

## Fix

In a short batch it is undecided: in the gate, the digest, the results and the summary.

## Test

`RegressionsTest.aShortBatchMayYetReachWhatIsExpectedSometimes`, which fails on 3.0.

## Cost

None that was seen.
