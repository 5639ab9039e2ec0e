# A cluster refuses a suite that `check` takes

## Who found it

A [comparison of the promises](../promises-compared.md) with the brief, the other documents and those of 2.1.

## How it showed

Forty questions expand to 890,000 tokens and uses. `check` passes them, and `submit` exits with 2 and says to split the suite (P23, P42). A text of over 480 KiB is refused too.

## Cause

Every node that reads or checks a report parses the whole suite, and [such suites filled the heap](small-suite-fills-node-heap.md).

## Fix

Open. Two ways were measured, on a suite of 4 million tokens and uses. With the limit lifted it keeps 435 MB on each node, against 48 MB just under the limit, and a digest needs two suites at once.
Read without the way back into its definitions it keeps 195 MB, and its messages differ from those of `check`. A limit that follows the heap would let a large node store what ends a small one.
It takes questions that are parsed one at a time, which was not built. The largest shipped suite has 5,244 tokens and uses.

## Test

`open-bugs/cluster-refuses-a-large-suite`, which is expected to fail.

## Cost

None.
