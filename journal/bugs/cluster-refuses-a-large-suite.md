# A cluster refuses a suite that `check` takes

## Who found it

A [comparison of the promises](../promises-compared.md) with the brief, the other documents and those of 2.1.

## How it showed

Forty questions expand to 890,000 tokens and uses. `check` passes them, and `submit` exits with 2 and says to split the suite (P23, P42). A text of over 480 KiB is refused too.

## Cause

Every node that reads or checks a report parses the whole suite, and [such suites filled the heap](small-suite-fills-node-heap.md).

## Fix

Lifting the limit keeps 435 MB on each node for a suite of 4 million tokens and uses, and a limit that follows the heap would let a large node store what ends a small one.
So a suite keeps its first questions, up to 50 MB or a sixteenth of the heap. It holds the others weakly, and parses them again when they are needed (`RereadQuestions`). A text may have 12 MiB, and a night 16.

On three nodes with 400 MB each, on four busy cores, in single runs of `submit --fail-on-new` with one tiny run:

| suite | `check` | soft references | weak ones, and no copies | and no pass over the suite for each question |
| --- | --- | --- | --- | --- |
| 180 questions of 4 million tokens and uses | 7 s | out of memory | | 34 s |
| 65,000 questions in 3.9 MB | 16 s | | over 90 s | 24 s |

The first trial failed because `Lists.any` copies its list, and so held every question. Soft references also fill the heap that `HeapBrake` watches.
A job went through all its suite's questions three times for each question: for its memory, for whose turn is next, and for whether any verdict is final.

## Test

`LargeSuiteTest` and `RereadQuestionsTest`. Neither has a small heap.

## Cost

On a small heap, each pass over such a suite parses most of it again, in up to 1.5 s. A node takes a body of at most a 48th of its heap.
The text that `submit` makes of several files repeats their `unset` names in each question, and so may exceed the length that those files keep to.
